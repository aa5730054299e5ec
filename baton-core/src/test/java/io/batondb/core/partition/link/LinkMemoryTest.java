package io.batondb.core.partition.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.node.ManualScheduler;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The amount of rows that a read of the log may decode. */
final class LinkMemoryTest {
  private static final long MIB = 1 << 20;
  private static final long RECORD_BYTES = 256;

  /** The shares of 16 links and of 6 links in a heap of 256 MiB. */
  @ParameterizedTest
  @ValueSource(longs = {MIB, 16 * MIB / 6})
  void readDecodesOneMebibyteIfItsReservationFillsThePool(long shareBytes) {
    LinkMemory.Account account = createMemory(shareBytes).createAccount(() -> {});

    for (int readIndex = 0; readIndex < 3; readIndex++) {
      Runnable releaseRead = Objects.requireNonNull(account.tryReserveRead());
      assertThat(decodeRecords(account)).isEqualTo(MIB);
      releaseRead.run();
      account.setHeldBytes(0, 0);
    }
  }

  @Test
  void concurrentReadsExceedTheShareByAtMostTheirReservations() {
    LinkMemory memory = createMemory(8 * MIB);
    LinkMemory.Account first = memory.createAccount(() -> {});
    LinkMemory.Account second = memory.createAccount(() -> {});
    Runnable releaseFirst = Objects.requireNonNull(first.tryReserveRead());
    Runnable releaseSecond = Objects.requireNonNull(second.tryReserveRead());

    assertThat(decodeRecords(first)).isEqualTo(6 * MIB - 2 * LinkMemory.READ_BYTES);
    assertThat(decodeRecords(second)).isEqualTo(MIB);
    releaseFirst.run();
    releaseSecond.run();

    // The rows stay unconfirmed, so further reads fill the main pool and are then refused.
    long heldBytes = 3 * MIB;
    for (int readIndex = 0; readIndex < 100; readIndex++) {
      LinkMemory.Account account = memory.createAccount(() -> {});
      Runnable releaseRead = account.tryReserveRead();
      if (releaseRead != null) {
        heldBytes += decodeRecords(account);
        releaseRead.run();
      }
    }
    assertThat(heldBytes).isEqualTo(6 * MIB);
  }

  private static LinkMemory createMemory(long shareBytes) {
    return new LinkMemory(new ManualScheduler(), () -> shareBytes);
  }

  /** Adds records to an empty {@code account} as a read does, and returns their size. */
  private static long decodeRecords(LinkMemory.Account account) {
    long byteCount = 0;
    do {
      byteCount += RECORD_BYTES;
      account.setHeldBytes(byteCount, 0);
    } while (account.hasCapacity() && byteCount < 100 * MIB);
    return byteCount;
  }
}
