package io.batondb.core.control.transition;

import io.batondb.core.control.ControlContext;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleRecord;
import java.util.List;
import java.util.function.Supplier;

/** Commits the loss report for this server's replicas whose groups lack their committed entries. */
public final class OverruledLogReporter {
  /** How long a partition waits for the server's other ones, so that they share a report. */
  private static final long BATCH_DELAY_MILLIS = 2000;

  private final ControlContext context;
  private final Supplier<List<LossReport.Range>> listUnreportedRanges;
  private long idleAtNanos;
  private boolean committing;

  public OverruledLogReporter(
      ControlContext context, Supplier<List<LossReport.Range>> listUnreportedRanges) {
    this.context = context;
    this.listUnreportedRanges = listUnreportedRanges;
    idleAtNanos = context.getNanoTime();
  }

  /** Runs every 200 ms. A switchover may have passed the loss on to the other cluster. */
  public void advance() {
    RoleRecord roles = context.metadata().getRoles();
    List<LossReport.Range> ranges = listUnreportedRanges.get();
    if (ranges.isEmpty() || committing || roles.transition() != null) {
      idleAtNanos = context.getNanoTime();
    } else if (context.getElapsedMillis(idleAtNanos) >= BATCH_DELAY_MILLIS) {
      committing = true;
      PartitionLoss.commitReport(context, ranges, _ -> committing = false);
    }
  }
}
