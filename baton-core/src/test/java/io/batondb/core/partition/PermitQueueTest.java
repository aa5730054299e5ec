package io.batondb.core.partition;

import static io.batondb.core.partition.PermitQueue.INITIAL_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.partition.PermitQueue.Permit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PermitQueueTest {
  @Test
  void grantsTheOldestRequestsUpToTheLimit() {
    var random = new Random(1);
    var queue = new PermitQueue(3);
    List<Permit> permits = Stream.generate(queue::createPermit).limit(8).toList();
    var requests = new ArrayList<Permit>();
    for (int step = 0; step < 10_000; step++) {
      Permit permit = permits.get(random.nextInt(permits.size()));
      if (random.nextInt(3) == 0) {
        permit.release();
        requests.remove(permit);
      } else {
        if (!requests.contains(permit)) {
          requests.add(permit);
        }
        assertThat(permit.tryAcquire()).as("step=%d", step).isEqualTo(requests.indexOf(permit) < 3);
      }
    }
  }

  @Test
  void stalledHolderYieldsToAWaiterAndThenGetsMoreTime() {
    var queue = new PermitQueue(1);
    Permit holder = queue.createPermit();
    Permit waiter = queue.createPermit();
    assertThat(holder.tryAcquire()).isTrue();
    assertThat(holder.releaseIfStalled(0, 0)).isFalse();
    assertThat(holder.releaseIfStalled(0, INITIAL_TIMEOUT_MILLIS)).as("without a waiter").isFalse();
    assertThat(waiter.tryAcquire()).isFalse();
    assertThat(holder.releaseIfStalled(1, INITIAL_TIMEOUT_MILLIS)).as("after a step").isFalse();

    assertThat(holder.releaseIfStalled(1, 2 * INITIAL_TIMEOUT_MILLIS)).isTrue();
    assertThat(holder.tryAcquire()).isFalse();
    assertThat(waiter.tryAcquire()).isTrue();

    waiter.release();
    assertThat(waiter.tryAcquire()).isFalse();
    assertThat(holder.releaseIfStalled(1, 3 * INITIAL_TIMEOUT_MILLIS)).isFalse();
    assertThat(holder.releaseIfStalled(1, 4 * INITIAL_TIMEOUT_MILLIS)).isFalse();
    assertThat(holder.releaseIfStalled(1, 5 * INITIAL_TIMEOUT_MILLIS)).isTrue();
  }
}
