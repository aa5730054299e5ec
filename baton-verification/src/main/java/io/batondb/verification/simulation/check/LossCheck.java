package io.batondb.verification.simulation.check;

import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Read;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DurableRange;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.storage.StoredRow;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * P7: a loss report covers exactly the committed rows that the new Active lacked at its promotion,
 * and a replay overwrites nothing newer. It also runs {@link LossExportCheck}.
 */
public final class LossCheck {
  private final SimulatedPair pair;
  private final CommittedRows rows;
  private final History history;
  private final LossCauses causes;
  private final ConfirmedPositions confirmedPositions;
  private final LossExportCheck exportCheck;

  /** The time at which each epoch with a loss report began. */
  private final NavigableMap<Long, Long> lossTimes = new TreeMap<>();

  /** The epochs of the reports that follow a repair or a fork, and not a failover. */
  private final Set<Long> suspensionEpochs = new HashSet<>();

  /**
   * By the epoch of each report of a last resort, the time until which the Active has been without
   * a Standby.
   */
  private final Map<Long, Long> lastCopyTimes = new HashMap<>();

  /** The periods from a promotion until the cut of a partition was decided. */
  private final List<LateCut> lateCuts = new ArrayList<>();

  private record LateCut(int partition, long promotedAt, long decidedAt) {}

  private final Map<Long, LossReport> reportsByEpoch = new HashMap<>();

  /** The time of the last role change that found a cluster Offline. */
  private long offlineAt;

  /** Starts to observe the pair of {@code deployment}. */
  public LossCheck(Deployment deployment, CommittedRows rows, History history) {
    pair = deployment.getPair();
    this.rows = rows;
    this.history = history;
    causes = new LossCauses(pair, epoch -> Objects.requireNonNull(lossTimes.get(epoch)));
    confirmedPositions = new ConfirmedPositions(pair, deployment.getNetwork());
    exportCheck = new LossExportCheck(deployment, rows, history, causes, confirmedPositions);
    pair.addRoleObserver((previous, next) -> {
      if (SimulatedPair.isTakeover(previous, next)) {
        lossTimes.put(next.epoch(), history.getTime());
      } else if (next.epoch() > previous.epoch() && next.lossEpochs().contains(next.epoch())) {
        lossTimes.put(next.epoch(), history.getTime());
        suspensionEpochs.add(next.epoch());
      }
      if (previous.roles().containsValue(Role.OFFLINE)) {
        offlineAt = history.getTime();
      }
      if (previous.getActive() != null
          && previous.roles().containsValue(Role.OFFLINE)
          && next.getActive() == null) {
        lastCopyTimes.put(next.epoch() + 1, Long.MAX_VALUE);
      } else if (suspensionEpochs.contains(next.epoch()) && next.epoch() > previous.epoch()) {
        lastCopyTimes.put(next.epoch(), offlineAt);
      }
    });
    pair.addLossObserver(this::recordReport);
  }

  private void recordReport(LossReport report) {
    long promotedAt = Objects.requireNonNull(lossTimes.get(report.epoch()));
    // A cut that is set or lowered after a recovery of the new Active is not that of the promotion.
    LossReport previous = reportsByEpoch.put(report.epoch(), report);
    for (LossReport.Range range : report.partitions()) {
      if ((previous == null
              || previous.partitions().get(range.partition()).cutPosition() != range.cutPosition())
          && pair.hasOwnerRecoverySince(report.epoch(), range.partition())) {
        lateCuts.add(new LateCut(range.partition(), promotedAt, history.getTime()));
      }
    }
    history.recordFailover(
        report,
        promotedAt,
        lateCuts.stream()
            .filter(cut -> cut.promotedAt() == promotedAt)
            .mapToLong(LateCut::decidedAt)
            .reduce(promotedAt, Math::max));
    if (suspensionEpochs.contains(report.epoch())) {
      report.partitions().stream()
          .filter(range -> range.isAffected() && !hasRefetchedRow(report, range))
          .forEach(range -> causes.requireCause(report, range.partition()));
    } else if (!report.isFinal()) {
      report.partitions().forEach(range -> checkCut(report, range));
    }
    exportCheck.recordReport(report, suspensionEpochs.contains(report.epoch()));
  }

  /** Says that {@link CommittedRows} omits the rows of {@code partitions} from now on. */
  public void excludePartitions(Set<Integer> partitions) {
    exportCheck.excludePartitions(partitions);
  }

  private boolean hasRefetchedRow(LossReport report, LossReport.Range range) {
    return rows.getLostRows(report).stream()
        .anyMatch(row ->
            row.partition() == range.partition()
                && OverreportedLosses.isRefetchedAfterRestore(pair, rows, report, row));
  }

  private void checkCut(LossReport report, LossReport.Range range) {
    // After a fork, the cut is where the streams have parted.
    if (pair.streamAppliedLogs(pair.getRoles().getOwner(), range.partition())
        .map(log -> log.findSuspensionAt(range.cutPosition()))
        .anyMatch(suspension ->
            suspension != null
                && suspension.isFork()
                && suspension.sharedPosition() == range.cutPosition())) {
      return;
    }
    // A cluster that is promoted with its lost tail has the cut of the report that lost the tail.
    if (pair.getLossReports().stream()
        .filter(earlier ->
            earlier.epoch() < report.epoch() && !earlier.cluster().equals(report.cluster()))
        .filter(earlier ->
            pair.getStoredLossReport(earlier.epoch())
                    .partitions()
                    .get(range.partition())
                    .cutPosition()
                == range.cutPosition())
        .anyMatch(earlier ->
            pair.streamAppliedLogs(pair.getRoles().getOwner(), range.partition())
                .map(AppliedLog::getState)
                .anyMatch(state ->
                    state.getHead().role().epoch() == report.epoch()
                        && state.getPreviousRole().epoch() < earlier.epoch()))) {
      return;
    }
    DurableRange activation =
        pair.getLogs()
            .findCommittedRange(
                pair.getGroup(pair.getRoles().getOwner(), range.partition()),
                range.cutPosition() + 1,
                candidate -> candidate.epoch() == report.epoch());
    if (activation == null
        || activation.record() == null
        || activation.record().getType() != StreamRecord.Type.ACTIVATE) {
      throw new AssertionError(
          "P7: the activation of epoch=%d does not follow %s".formatted(report.epoch(), range));
    }
  }

  /**
   * Selects the rows that a replay has written: those of an inbound producer that the third cluster
   * does not have.
   */
  static Predicate<StreamRow> selectReplayedRows(CommittedRows thirdRows) {
    Set<List<Object>> linkedRows =
        thirdRows.getSurvivingRows().stream()
            .map(row -> describeContent(row.row()))
            .collect(Collectors.toSet());
    return row ->
        row.kind() == ProducerId.Kind.INBOUND
            && !row.isExported()
            && !linkedRows.contains(describeContent(row.row()));
  }

  /**
   * Returns whether the load of {@code lost} has written another value to its key since {@code
   * time}.
   */
  public boolean hasLoadOverwritten(LostRow lost, long time) {
    return rows.getSurvivingRows().stream()
        .filter(row -> row.kind() == ProducerId.Kind.LOAD && row.appliedAt() >= time)
        .map(StreamRow::row)
        .anyMatch(row ->
            row.version() == lost.version()
                && Arrays.equals(row.key(), lost.key())
                && !Arrays.equals(row.value(), lost.value()));
  }

  private static List<Object> describeContent(StoredRow row) {
    return List.of(RowKey.decodeEntry(row), row.version());
  }

  /**
   * Returns whether a last resort has lost rows that their load, link or export need not send
   * again, because every cluster that was not Offline had them.
   */
  private boolean hasLostReleasedRows() {
    return pair.getRoles().recoveryVersion() > 0
        && pair.getLossReports().stream()
            .anyMatch(report -> streamReleasedRows(report).findAny().isPresent());
  }

  /**
   * Returns when the first of the lost rows was applied that an inbound link had released, or
   * nothing if a last resort has lost none. No backfill precedes that time.
   */
  public OptionalLong findReleasedLinkRowTime(CommittedRows thirdRows) {
    Predicate<StreamRow> isReplayed = selectReplayedRows(thirdRows);
    return pair.getLossReports().stream()
        .flatMap(this::streamReleasedRows)
        .filter(row ->
            row.kind() == ProducerId.Kind.INBOUND && !row.isExported() && !isReplayed.test(row))
        .mapToLong(StreamRow::appliedAt)
        .min();
  }

  private Stream<StreamRow> streamReleasedRows(LossReport report) {
    return rows.getLostRows(report).stream()
        .filter(row -> row.kind().isBulk())
        .filter(row ->
            row.appliedAt() < lastCopyTimes.getOrDefault(report.epoch(), 0L)
                || pair.getClusters().stream()
                    .allMatch(cluster ->
                        rows.hasApplied(cluster, row)
                            || confirmedPositions.hasConfirmed(cluster, row, report.epoch())));
  }

  /** Tells the history which rows of loads each report has lost. It requires all others. */
  public void recordLostLoadRows() {
    var lostRows = new ArrayList<StreamRow>();
    for (LossReport report : pair.getLossReports()) {
      lostRows.addAll(rows.getLostRows(report));
      history.recordLostLoadRows(
          report.epoch(),
          selectWrites(lostRows.stream()),
          selectWrites(streamReleasedRows(report)));
    }
  }

  private static Predicate<Write> selectWrites(Stream<StreamRow> candidates) {
    Set<RowKey.Entry> entries =
        candidates
            .filter(row -> row.kind().isBulk() && !row.isExported())
            .map(row -> RowKey.decodeEntry(row.row()))
            .collect(Collectors.toSet());
    return write -> entries.contains(StreamCheck.toEntry(write));
  }

  /** See {@link UnreportedLossCheck}. Call it once the Active's replicas have caught up. */
  public void verifyUnreportedWrites() {
    List<LossReport> reports =
        pair.getLossReports().stream()
            .map(report -> pair.getStoredLossReport(report.epoch()))
            .toList();
    new UnreportedLossCheck(rows.getRowsOfAllStreams(), reports, history.getWrites())
        .verifyHistory(history, Convergence.exportValues(pair, pair.getRoles().getOwner()));
  }

  private void checkReads() {
    ReadCheck.verify(
        rows,
        lossTimes,
        history.getReads().stream().filter(read -> !overlapsLateCut(read)).toList());
  }

  private boolean overlapsLateCut(Read read) {
    return lateCuts.stream()
        .anyMatch(cut ->
            cut.promotedAt() < read.returnedAt()
                && cut.decidedAt() >= read.invokedAt()
                && cut.partition()
                    == RowKey.parseName(read.key()).getPartition(pair.getPartitionCount()));
  }

  /** Call it once every report is final and everything has caught up. */
  public void verify(CommittedRows thirdRows) {
    checkReports();
    ReplayCheck.verify(
        rows,
        pair.getLossReports(),
        exportCheck::listReplayableRows,
        selectReplayedRows(thirdRows));
    checkReads();
  }

  private void checkReports() {
    for (LossReport report : pair.getLossReports()) {
      List<StreamRow> lostRows = rows.getLostRows(report);
      checkReceipts(report, lostRows);
      exportCheck.verifyExport(report, lostRows, hasLostExport(report));
    }
  }

  /**
   * Returns whether a last resort has lost rows that the final {@code report} counts as exported.
   */
  public boolean hasLostExport(LossReport report) {
    return hasLostExport(report, Set.of());
  }

  /** Assumes that every row of {@code keptPartitions} has survived. */
  public boolean hasLostExport(LossReport report, Set<Integer> keptPartitions) {
    Stream<StreamRow> keptRows =
        rows.getAllRows().stream().filter(row -> keptPartitions.contains(row.partition()));
    return hasLostReleasedRows()
        && LossExportCheck.collectExportedRows(
                    report, Stream.concat(rows.getSurvivingRows().stream(), keptRows).toList())
                .size()
            < Objects.requireNonNull(report.lostRowCount());
  }

  /** A recovery lowers the cut of a report that is not final, also from a later epoch. */
  private boolean isLostByLaterRecovery(LossReport report, StreamRow row) {
    long promotedAt = Objects.requireNonNull(lossTimes.get(report.epoch()));
    return lateCuts.stream()
            .anyMatch(cut -> cut.promotedAt() == promotedAt && cut.partition() == row.partition())
        && pair.getLossReports().stream()
            .anyMatch(later ->
                later.epoch() > report.epoch()
                    && !later.cluster().equals(report.cluster())
                    && later.isLost(row.getReceipt()));
  }

  /** {@link StreamCheck} shows that every receipt that is not reported as lost has its row. */
  private void checkReceipts(LossReport report, List<StreamRow> lostRows) {
    String newActive = Objects.requireNonNull(pair.getRoles().getPeer(report.cluster()));
    var rowsByReceipt = new HashMap<Receipt, StoredRow>();
    for (StreamRow row : lostRows) {
      if (!suspensionEpochs.contains(report.epoch())
          && !lastCopyTimes.containsKey(report.epoch())
          && rows.hasApplied(newActive, row)
          && !isLostByLaterRecovery(report, row)
          && !pair.hasRecovery(recovery ->
              recovery.cluster().equals(newActive)
                  && recovery.partition() == row.partition()
                  && recovery.epoch() >= row.epoch()
                  && recovery.epoch() <= report.epoch())) {
        throw new AssertionError(
            "P7: cluster=%s has applied %s, which is reported as lost".formatted(newActive, row));
      }
      rowsByReceipt.put(row.getReceipt(), row.row());
    }
    for (Write write : history.getWrites()) {
      Receipt receipt = write.getReceipt();
      if (receipt != null
          && write.getWriter().getPath() != WritePath.INBOUND
          && pair.getLossReports().stream()
              .filter(other -> other.isLost(receipt))
              .findFirst()
              .equals(Optional.of(report))) {
        StreamCheck.requireRow(write, rowsByReceipt.get(receipt));
      }
    }
  }
}
