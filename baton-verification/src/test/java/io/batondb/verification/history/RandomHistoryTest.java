package io.batondb.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Consistency;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Runs concurrent operations of all paths against a model register, and checks their history. */
class RandomHistoryTest {
  @Test
  void acceptsEveryHistoryOfCorrectRegister() {
    for (long seed = 0; seed < 5_000; seed++) {
      assertThat(new Model(seed, false).run(100).findViolations()).as("seed=%d", seed).isEmpty();
    }
  }

  @Test
  void acceptsLongHistoryOfOneHotKey() {
    History history = new Model(1, false).run(500_000);
    assertThat(history.getWrites()).hasSizeGreaterThan(200_000);
    assertThat(history.findViolations()).isEmpty();
  }

  @Test
  void rejectsRegisterThatIgnoresVersions() {
    for (long seed = 0; seed < 100; seed++) {
      assertThat(new Model(seed, true).run(2_000).findViolations())
          .as("seed=%d", seed)
          .isNotEmpty();
    }
  }

  private static final class Model {
    private static final String KEY = "hot";

    private final History history = new History(() -> 0);
    private final List<Runnable> pendingSteps = new ArrayList<>();
    private final SplittableRandom random;
    private final boolean ignoresVersions;
    private long clock = 100;
    private long position;
    private long storedVersion;
    private String storedValue;

    Model(long seed, boolean ignoresVersions) {
      random = new SplittableRandom(seed);
      this.ignoresVersions = ignoresVersions;
    }

    History run(int operationCount) {
      for (int index = 0; index < operationCount; index++) {
        switch (random.nextInt(8)) {
          case 0 -> beginLoad("load" + index);
          case 1 -> beginInboundWrite("link" + index, index);
          case 2, 3, 4 -> beginClientWrite("client" + index);
          default -> beginRead();
        }
        runSteps(random.nextInt(6));
      }
      runSteps(0);
      history.recordFinalContents(
          "east", storedValue == null ? Map.of() : Map.of(KEY, storedValue));
      return history;
    }

    private void runSteps(int remainingCount) {
      while (pendingSteps.size() > remainingCount) {
        pendingSteps.remove(random.nextInt(pendingSteps.size())).run();
      }
    }

    private void beginRead() {
      long invokedAt = history.getTime();
      pendingSteps.add(() -> {
        String value = storedValue;
        pendingSteps.add(() -> history.recordRead(invokedAt, KEY, value, Consistency.STRONG));
      });
    }

    private void beginClientWrite(String name) {
      Write write = beginWrite(history.createWriter(name, WritePath.CLIENT));
      pendingSteps.add(() -> {
        var receipt = new Receipt(1, 0, ++position, ++clock);
        switch (random.nextInt(12)) {
          case 0 -> write.refuse();
          case 1 -> {} // The request is lost.
          case 2 -> store(write, clock); // The response is lost.
          case 3 -> {
            store(write, clock);
            pendingSteps.add(() -> write.acknowledge(new Receipt(1, 0, 0, 0), "east"));
          }
          default -> {
            store(write, clock);
            pendingSteps.add(() -> write.acknowledge(receipt, "east"));
          }
        }
      });
    }

    private void beginLoad(String name) {
      Writer writer = history.createWriter(name, WritePath.LOAD);
      long version = clock + 1;
      List<Write> rows = List.of(beginWrite(writer), beginWrite(writer));
      long reportedVersion = random.nextInt(8) == 0 ? 0 : version;
      pendingSteps.add(() -> {
        rows.forEach(row -> store(row, version));
        pendingSteps.add(() -> rows.forEach(row -> row.acknowledgeLoaded(reportedVersion)));
      });
    }

    private void beginInboundWrite(String name, int sourcePartition) {
      Write write = beginWrite(history.createWriter(name, WritePath.INBOUND));
      long version = clock + random.nextInt(-5, 3);
      if (random.nextInt(8) != 0) {
        write.acknowledge(new Receipt(1, sourcePartition, 1, version), "third");
      }
      pendingSteps.add(() -> store(write, version));
    }

    private Write beginWrite(Writer writer) {
      return random.nextInt(4) == 0 ? writer.beginDelete(KEY) : writer.beginPut(KEY);
    }

    private void store(Write write, long version) {
      clock = Math.max(clock, version);
      if (ignoresVersions || version >= storedVersion) {
        storedVersion = version;
        storedValue = write.isDelete() ? null : write.getValue();
      }
    }
  }
}
