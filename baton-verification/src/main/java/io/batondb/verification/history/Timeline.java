package io.batondb.verification.history;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.Consistency;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A history as it stands between two forced failovers. Each timeline must keep every guarantee by
 * itself: it has the reads of its period, and the acknowledgements that no earlier failover has
 * revoked.
 *
 * @param previous the failovers before this timeline, in order
 * @param next the failover that ends it, or null
 * @param replayedAt when the first replay of a loss report began, or {@link Write#NEVER}
 */
record Timeline(List<Failover> previous, @Nullable Failover next, long replayedAt) {
  /**
   * A forced failover, whose promotion took place from {@code earliestAt} to {@code latestAt}.
   *
   * @param exact whether {@code report} covers no surviving write
   */
  record Failover(
      LossReport report,
      long earliestAt,
      long latestAt,
      boolean exact,
      Predicate<Write> isLostLoadRow,
      Predicate<Write> isLostReplicatedRow) {
    /** Until the lost rows are known, any row of a load may be lost unless it is replicated. */
    Failover(LossReport report, long earliestAt, long latestAt, boolean exact) {
      this(report, earliestAt, latestAt, exact, _ -> true, _ -> false);
    }

    /** Returns whether {@code acknowledgement} of {@code write} proves nothing afterward. */
    boolean revokes(Write write, Write.Acknowledgement acknowledgement) {
      Receipt receipt = acknowledgement.receipt();
      if (receipt != null) {
        return report.isLost(receipt);
      }
      return acknowledgement.epoch() < report.epoch()
          && (acknowledgement.replicated()
              ? isLostReplicatedRow.test(write)
              : !write.getWriter().getPath().isLoad() || isLostLoadRow.test(write));
    }
  }

  private long getEndTime() {
    return next == null ? Write.NEVER : next.latestAt();
  }

  /** Returns a copy of each write that can be visible here, with the outcome that it has here. */
  List<Write> selectWrites(List<Write> writes) {
    return writes.stream()
        .filter(write -> write.getInvokedAt() <= getEndTime() && !isCertainlyLost(write))
        .map(write -> write.copyWith(acknowledgement -> holds(write, acknowledgement)))
        .toList();
  }

  private boolean holds(Write write, Write.Acknowledgement acknowledgement) {
    return write.getWriter().getPath() == WritePath.INBOUND
        || ((next == null || acknowledgement.epoch() < next.report().epoch())
            && previous.stream().noneMatch(failover -> failover.revokes(write, acknowledgement)));
  }

  /** A client sends a write no more once it has the receipt, so only a replay can bring it back. */
  private boolean isCertainlyLost(Write write) {
    Receipt receipt = write.getReceipt();
    return receipt != null
        && write.getWriter().getPath() == WritePath.CLIENT
        && replayedAt >= getEndTime()
        && previous.stream()
            .filter(Failover::exact)
            .anyMatch(failover ->
                write.getReturnedAt() < failover.earliestAt() && failover.report().isLost(receipt));
  }

  /**
   * Returns the reads that this timeline must explain. A stale read may show an earlier one. A
   * strong read that overlaps the previous failover counts unless that may have lost its result.
   */
  List<Read> selectReads(Collection<Read> reads, List<Write> writes) {
    Predicate<Read> showsLostValue = selectLostValues(writes);
    return reads.stream()
        .filter(read ->
            previous.isEmpty()
                || (read.consistency() == Consistency.STRONG
                    && read.returnedAt() >= previous.getLast().earliestAt()
                    && (read.invokedAt() > previous.getLast().latestAt()
                        || !showsLostValue.test(read))))
        .filter(read -> next == null || read.returnedAt() < next.earliestAt())
        .toList();
  }

  /** Selects the reads that may show a replayed row, whose version the history does not know. */
  Predicate<Read> selectReplayedValues(List<Write> writes) {
    return selectLostValues(writes).and(read -> read.returnedAt() > replayedAt);
  }

  private Predicate<Read> selectLostValues(List<Write> writes) {
    Set<List<String>> values =
        writes.stream()
            .filter(this::mayBeLost)
            .map(write -> List.of(write.getKey(), write.isDelete() ? "" : write.getValue()))
            .collect(Collectors.toSet());
    return read ->
        values.contains(List.of(read.key(), Objects.requireNonNullElse(read.value(), "")));
  }

  /** A receipt of a later epoch does not show that an earlier attempt had no effect. */
  private boolean mayBeLost(Write write) {
    Receipt receipt = write.getReceipt();
    return previous.stream()
        .anyMatch(failover ->
            write.getInvokedAt() < failover.latestAt()
                && (receipt == null
                    || write.getWriter().getPath() == WritePath.INBOUND
                    || receipt.epoch() >= failover.report().epoch()
                    || failover.report().isLost(receipt)));
  }
}
