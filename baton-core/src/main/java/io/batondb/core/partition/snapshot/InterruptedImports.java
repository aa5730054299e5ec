package io.batondb.core.partition.snapshot;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.port.RunImport;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The runs that this server was receiving before its restart, until their replicas take them. */
final class InterruptedImports {
  /** A partition that has no replica here by then has been placed elsewhere. */
  private static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(60);

  private final Map<Integer, RunImport> importsByPartition;

  InterruptedImports(ShardContext context) {
    importsByPartition = new TreeMap<>(context.rowStore().takeInterruptedImports());
    if (!importsByPartition.isEmpty()) {
      context.scheduler().schedule(CLAIM_TIMEOUT, this::closeImports);
    }
  }

  @Nullable ReceivedRuns takeRuns(int partition) {
    RunImport runImport = importsByPartition.remove(partition);
    return runImport == null ? null : new ReceivedRuns(runImport);
  }

  private void closeImports() {
    importsByPartition.values().forEach(RunImport::close);
    importsByPartition.clear();
  }
}
