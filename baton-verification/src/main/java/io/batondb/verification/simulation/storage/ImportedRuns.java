package io.batondb.verification.simulation.storage;

import io.batondb.core.port.RunInfo;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The files of one import, which outlast its process. */
final class ImportedRuns {
  private static final int CRASH_OUTCOME_COUNT = 32;

  /** The bytes of the complete runs, and of {@link #incompleteRun}. */
  final Map<Long, Bytes> bytesByRun = new TreeMap<>();

  @Nullable RunInfo incompleteRun;
  int senderId;

  record Bytes(RunInfo run, ByteBuf data) {}

  void startRun(RunInfo run) {
    discardIncompleteRun();
    incompleteRun = run;
    bytesByRun.put(run.id(), new Bytes(run, Unpooled.buffer()));
  }

  void discardIncompleteRun() {
    if (incompleteRun != null) {
      bytesByRun.remove(incompleteRun.id());
      incompleteRun = null;
    }
  }

  long countRows() {
    return bytesByRun.values().stream()
        .mapToLong(bytes ->
            (long) SimulatedRuns.getRowCount(bytes.run())
                * bytes.data().readableBytes()
                / bytes.run().sizeBytes())
        .sum();
  }

  /** Loses a few runs, flips a bit in a few others, and cuts the incomplete one. */
  void applyCrash(RandomGenerator random) {
    for (Bytes bytes : List.copyOf(bytesByRun.values())) {
      ByteBuf data = bytes.data();
      if (data.readableBytes() < bytes.run().sizeBytes()) {
        data.writerIndex(random.nextInt(data.readableBytes() + 1));
      }
      int outcome = random.nextInt(CRASH_OUTCOME_COUNT);
      if (outcome == 0 || !data.isReadable()) {
        bytesByRun.remove(bytes.run().id());
      } else if (outcome == 1) {
        int index = random.nextInt(data.readableBytes());
        data.setByte(index, data.getByte(index) ^ 1);
      }
    }
  }
}
