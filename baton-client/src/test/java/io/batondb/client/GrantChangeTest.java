package io.batondb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A connection keeps the permissions of its handshake. */
class GrantChangeTest {
  @Test
  void idleConnectionIsReplacedOnceAfterTheGrantsHaveChanged() {
    ClientFixture fixture = ClientFixture.createConnected(32, null);
    FakeServer standbyLeader = fixture.pair.getLeader("west", 0);
    fixture.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(standbyLeader.connectCount).isEqualTo(1);

    fixture.pair.grants = Set.of("pair:write");
    fixture.scheduler.runFor(Duration.ofSeconds(40));

    assertThat(standbyLeader.connectCount).isEqualTo(2);
  }
}
