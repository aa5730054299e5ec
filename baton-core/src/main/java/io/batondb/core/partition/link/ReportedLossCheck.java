package io.batondb.core.partition.link;

import io.batondb.core.partition.ShardContext;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.TableBinding;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.LinkSequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Compares the target's cursors of one table with the cuts of the source's loss reports. No
 * partition sends the table until the result is stored in its {@link TableBinding}, so the result
 * does not depend on later writes or leaders.
 */
final class ReportedLossCheck {
  private final ShardContext context;
  private final Router router;
  private final List<CursorScan> scans = new ArrayList<>();

  ReportedLossCheck(ShardContext context, Router router) {
    this.context = context;
    this.router = router;
  }

  boolean isRunning() {
    return scans.stream().anyMatch(CursorScan::isRunning);
  }

  /**
   * Makes one attempt to pass the successor of {@code stored} to {@code onResult}: a binding that
   * is rolled back, or one that is checked up to {@code lossEpoch}.
   */
  void start(TableBinding stored, long lossEpoch, Consumer<TableBinding> onResult) {
    var reports = new ArrayList<LossReport>();
    for (long epoch : context.getView().getRoles().lossEpochs()) {
      if (epoch > stored.lossEpoch()) {
        LossReport report = context.getView().findLossReport(epoch);
        if (report == null) {
          return;
        }
        reports.add(report);
      }
    }
    reports.stream()
        .flatMap(report -> report.partitions().stream())
        .filter(LossReport.Range::isAffected)
        .forEach(range -> compareCursors(stored, range, lossEpoch, onResult));
    if (scans.isEmpty()) {
      onResult.accept(stored.withLossEpoch(lossEpoch));
    }
  }

  private void compareCursors(
      TableBinding stored,
      LossReport.Range range,
      long lossEpoch,
      Consumer<TableBinding> onResult) {
    var scan =
        new CursorScan(
            router,
            TableBinder.createProducer(context, stored, range.partition()),
            TargetRange.forSource(
                range.partition(),
                context.getView().getTopology().partitionCount(),
                Objects.requireNonNull(router.getView()).topology().partitionCount()));
    scans.add(scan);
    long maxCursor = LinkSequence.forAnnouncement(LinkSequence.forPosition(range.cutPosition()));
    scan.start(
        Destination.OWNER_LEADER,
        Consistency.STRONG,
        cursors -> {
          if (Arrays.stream(cursors).anyMatch(cursor -> cursor > maxCursor)) {
            scans.forEach(CursorScan::cancel);
            onResult.accept(stored.markRolledBack());
          } else if (!isRunning()) {
            onResult.accept(stored.withLossEpoch(lossEpoch));
          }
        },
        // Each TableLink reads the same cursors, and reports the failure.
        _ -> scans.forEach(CursorScan::cancel));
  }
}
