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
 * its counts and its export hold exactly those rows, and a replay overwrites nothing newer.
 */
public final class LossCheck {
  private final Deployment deployment;
  private final SimulatedPair pair;
  private final CommittedRows rows;
  private final History history;
  private final LossCauses causes;
  private final ConfirmedPositions confirmedPositions;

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

  /**
   * By the epoch of each report that may be incomplete, the rows that were discarded or may have
   * left the log for a good reason.
   */
  private final Map<Long, Predicate<StreamRow>> optionalRowsByEpoch = new HashMap<>();

  private Set<Integer> excludedPartitions = Set.of();

  /** Starts to observe the pair of {@code deployment}. */
  public LossCheck(Deployment deployment, CommittedRows rows, History history) {
    this.deployment = deployment;
    pair = deployment.getPair();
    this.rows = rows;
    this.history = history;
    confirmedPositions = new ConfirmedPositions(pair, deployment.getNetwork());
    causes = new LossCauses(pair, epoch -> Objects.requireNonNull(lossTimes.get(epoch)));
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
          .filter(LossReport.Range::isAffected)
          .forEach(range -> causes.requireCause(report, range.partition()));
      optionalRowsByEpoch.put(report.epoch(), _ -> true);
    } else if (!report.isFinal()) {
      report.partitions().forEach(range -> checkCut(report, range));
    } else if (pair.getTopology().getGeneration(report.cluster())
            != Objects.requireNonNull(pair.getRoles().abandonment()).generation()
        || pair.hasDiscardedEntries(report.cluster())) {
      optionalRowsByEpoch.put(report.epoch(), _ -> true);
    } else if (pair.getRoles().recoveryVersion() > 0) {
      recordLastResortRows(report);
    }
    if (report.isFinal()) {
      // A stream that no witness has confirmed has an unknown end, but all its rows are exported.
      if (report.partitions().stream()
          .anyMatch(range -> causes.hasDiscardedWitness(report, range.partition()))) {
        optionalRowsByEpoch.putIfAbsent(report.epoch(), _ -> false);
      }
      pair.streamRestores(report.cluster())
          .forEach(restore ->
              optionalRowsByEpoch.merge(
                  report.epoch(), row -> restore.hasErased(row.appliedAt()), Predicate::or));
    }
  }

  /**
   * The old Active's log need not have the rows that the new one had confirmed before a last
   * resort, nor those of its own recovered partitions.
   */
  private void recordLastResortRows(LossReport report) {
    String owner = pair.getRoles().getOwner();
    Set<Integer> recoveredPartitions =
        report.partitions().stream()
            .map(LossReport.Range::partition)
            .filter(partition ->
                pair.hasRecovery(recovery ->
                    recovery.cluster().equals(report.cluster())
                        && recovery.partition() == partition))
            .collect(Collectors.toSet());
    Predicate<StreamRow> isOptional =
        row ->
            recoveredPartitions.contains(row.partition())
                || rows.hasApplied(owner, row)
                || confirmedPositions.hasConfirmed(owner, row, report.epoch());
    if (!recoveredPartitions.isEmpty()
        || pair.hasRecovery(recovery -> recovery.owner() && recovery.epoch() == report.epoch())
        || rows.getLostRows(report).stream().anyMatch(isOptional)) {
      optionalRowsByEpoch.put(report.epoch(), isOptional);
    }
  }

  /** Says that {@link CommittedRows} omits the rows of {@code partitions} from now on. */
  public void excludePartitions(Set<Integer> partitions) {
    excludedPartitions = partitions;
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
                || pair.getClusters().stream().allMatch(cluster -> rows.hasApplied(cluster, row)));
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
    new UnreportedLossCheck(rows.getAllRows(), reports, history.getWrites())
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
        rows, pair.getLossReports(), this::listReplayableRows, selectReplayedRows(thirdRows));
    checkReads();
  }

  /** Returns the lost rows of {@code report}, and the unverified ones that its export has too. */
  private List<StreamRow> listReplayableRows(LossReport report) {
    Stream<StreamRow> unverifiedRows =
        rows.getAllRows().stream()
            .filter(row -> row.row().tableId() == LostRow.getExportTableId(report.epoch()))
            .filter(row -> row.decodeLostRow().isMutation())
            .filter(row -> isUnverified(report, describeExportedRow(row)))
            .map(row ->
                new StreamRow(
                    row.partition(),
                    row.epoch(),
                    row.decodeLostRow().kind(),
                    (StoredRow) describeExportedRow(row).getLast(),
                    row.appliedAt()));
    return Stream.concat(rows.getLostRows(report).stream(), unverifiedRows)
        .filter(row -> !row.isExported())
        .toList();
  }

  private void checkReports() {
    for (LossReport report : pair.getLossReports()) {
      List<StreamRow> lostRows = rows.getLostRows(report);
      checkReceipts(report, lostRows);
      checkExport(report, lostRows.stream().filter(row -> !row.isExported()).toList());
      checkEarlierExports(report, lostRows);
      checkLastPositions(report, lostRows);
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
        && collectExportedRows(
                    report, Stream.concat(rows.getSurvivingRows().stream(), keptRows).toList())
                .size()
            < Objects.requireNonNull(report.lostRowCount());
  }

  private static Set<List<Object>> collectExportedRows(
      LossReport report, List<StreamRow> candidates) {
    return candidates.stream()
        .filter(row -> row.row().tableId() == LostRow.getExportTableId(report.epoch()))
        .filter(row -> row.decodeLostRow().isMutation())
        .map(LossCheck::describeExportedRow)
        .collect(Collectors.toSet());
  }

  /** {@link StreamCheck} shows that every receipt that is not reported as lost has its row. */
  private void checkReceipts(LossReport report, List<StreamRow> lostRows) {
    String newActive = Objects.requireNonNull(pair.getRoles().getPeer(report.cluster()));
    var rowsByReceipt = new HashMap<Receipt, StoredRow>();
    for (StreamRow row : lostRows) {
      if (!suspensionEpochs.contains(report.epoch())
          && !lastCopyTimes.containsKey(report.epoch())
          && rows.hasApplied(newActive, row)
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

  /**
   * The export of {@code report} has written the rows of earlier exports in its tail back to their
   * tables. A later loss may have taken them again.
   */
  private void checkEarlierExports(LossReport report, List<StreamRow> lostRows) {
    Predicate<StreamRow> isOptional =
        Boolean.TRUE.equals(report.exportComplete())
            ? _ -> false
            : Objects.requireNonNull(optionalRowsByEpoch.get(report.epoch()));
    Set<StoredRow> restored =
        (hasLostExport(report) || pair.getRoles().getLastLossEpoch() > report.epoch()
                ? rows.getAllRows()
                : rows.getSurvivingRows())
            .stream()
                .filter(row -> row.isExported() && row.epoch() >= report.epoch())
                .map(row -> row.row().withoutPosition())
                .collect(Collectors.toSet());
    for (StreamRow row : lostRows) {
      if (row.isExported()
          && !isOptional.test(row)
          && !row.decodeLostRow().isStoredChunk()
          && row.row().tableId() > LostRow.getExportTableId(pair.getRoles().retiredLossEpoch())
          && !restored.contains(row.row().withoutPosition())) {
        throw new AssertionError(
            "P7: %s is in the tail of %s, and has not returned to its export"
                .formatted(row, report));
      }
    }
  }

  private void checkExport(LossReport report, List<StreamRow> lostRows) {
    Set<List<Object>> expected =
        lostRows.stream().map(LossCheck::describeLostRow).collect(Collectors.toSet());
    Set<List<Object>> exported =
        collectExportedRows(
            report,
            checkStoredRows(
                report, hasLostExport(report) ? rows.getAllRows() : rows.getSurvivingRows()));
    boolean complete = Boolean.TRUE.equals(report.exportComplete());
    Predicate<StreamRow> isOptional =
        complete ? _ -> false : optionalRowsByEpoch.get(report.epoch());
    if (isOptional == null
        || !exported.stream().allMatch(row -> expected.contains(row) || isUnverified(report, row))
        || !lostRows.stream()
            .filter(isOptional.negate())
            .map(LossCheck::describeLostRow)
            .allMatch(exported::contains)) {
      throw new AssertionError(
          "P7: the export has rowCount=%d and the tail has rowCount=%d: %s"
              .formatted(exported.size(), expected.size(), report));
    }
    List<LossReport.Count> counts =
        LossReport.sumCounts(
            lostRows.stream()
                .map(row ->
                    new LossReport.Count(
                        row.row().tableId(),
                        new LostRow(0, row.kind(), 0, 0, row.row().key(), null, null, 0, null)
                            .getPathName(),
                        1)));
    if (complete
        && excludedPartitions.isEmpty()
        && !(counts.equals(report.counts())
            && Objects.equals(report.lostRowCount(), (long) lostRows.size()))) {
      throw new AssertionError("P7: the tail has counts=%s: %s".formatted(counts, report));
    }
    // The old cluster's seal follows the last position.
    if (report.partitions().stream()
        .filter(range -> !excludedPartitions.contains(range.partition()))
        .anyMatch(range ->
            range.lastPosition() != null && range.knownPosition() > range.lastPosition() + 1)) {
      throw new AssertionError("P7: a known position is beyond the end of " + report);
    }
  }

  private static void checkLastPositions(LossReport report, List<StreamRow> lostRows) {
    boolean complete = Boolean.TRUE.equals(report.exportComplete());
    for (StreamRow row : lostRows) {
      Long lastPosition = report.partitions().get(row.partition()).lastPosition();
      if (lastPosition == null ? complete : row.row().position() > lastPosition) {
        throw new AssertionError("P7: %s is beyond the end of %s".formatted(row, report));
      }
    }
  }

  /**
   * Requires that each row exported from a row store was committed, and is above the cut of {@code
   * report}. A snapshot may have raised its position. If another leader has completed the export
   * from its log, that must have replaced a row at its own position. Returns all other rows.
   */
  private List<StreamRow> checkStoredRows(LossReport report, List<StreamRow> candidates) {
    Set<StoredRow> committed =
        rows.getAllRows().stream()
            .map(row -> row.row().withoutPosition())
            .collect(Collectors.toSet());
    Map<Boolean, List<StreamRow>> rowsByOrigin =
        candidates.stream()
            .collect(
                Collectors.partitioningBy(
                    row -> row.isExported() && row.decodeLostRow().hasUnknownProducer()));
    for (StreamRow row : rowsByOrigin.getOrDefault(true, List.of())) {
      LostRow lost = row.decodeLostRow();
      if (!committed.contains(
          new StoredRow(lost.tableId(), lost.key(), lost.value(), lost.version(), 0))) {
        throw new AssertionError("P7: the exported %s was never committed".formatted(row));
      }
      if (row.row().tableId() == LostRow.getExportTableId(report.epoch())
          && ((Boolean.TRUE.equals(report.exportComplete())
                  && !isReplaced(row, candidates)
                  && !hasRaisedPosition(row))
              || !isAboveCut(report.epoch(), row.partition(), lost.position()))) {
        throw new AssertionError(
            "P7: the exported %s does not belong to %s".formatted(row, report));
      }
    }
    return rowsByOrigin.getOrDefault(false, List.of());
  }

  /**
   * A replaced replica exports its whole log above a recovery's cut, including entries that were
   * never committed, or that the new group has kept. {@code exported} is from {@link
   * #describeExportedRow}.
   */
  private boolean isUnverified(LossReport report, List<Object> exported) {
    int partition = (Integer) exported.getFirst();
    var row = (StoredRow) exported.getLast();
    return !Boolean.TRUE.equals(report.exportComplete())
        && causes.hasReplacedReplicas(report, partition)
        && isAboveCut(report.epoch(), partition, row.position())
        && hasOrigin(report, partition, row);
  }

  /** The stored cut of a recovery precedes the records that its seed has kept unverified. */
  private boolean isAboveCut(long epoch, int partition, long position) {
    return position > pair.getStoredLossReport(epoch).partitions().get(partition).cutPosition();
  }

  /**
   * A committed client write must precede {@code report}, and be in no earlier one. Any other row
   * must have the key and value of a write, in the history or to a side table: a bulk row can be
   * sent again to the same position.
   */
  private boolean hasOrigin(LossReport report, int partition, StoredRow row) {
    List<StreamRow> originals =
        rows.getAllRows().stream()
            .filter(other -> other.partition() == partition && other.row().equals(row))
            .toList();
    if (!originals.isEmpty() && !originals.getFirst().kind().isBulk()) {
      return originals.stream()
          .anyMatch(original ->
              original.epoch() < report.epoch()
                  && pair.getLossReports().stream()
                      .map(LossReport::epoch)
                      .filter(epoch -> epoch > original.epoch() && epoch < report.epoch())
                      .noneMatch(epoch -> isAboveCut(epoch, partition, row.position())));
    }
    RowKey.Entry entry = RowKey.decodeEntry(row);
    return deployment.hasSideMutation(entry.key(), entry.value())
        || history.getWrites().stream()
            .filter(write -> write.getKey().equals(entry.key()))
            .anyMatch(write ->
                write.isDelete() ? entry.value() == null : write.getValue().equals(entry.value()));
  }

  private boolean hasRaisedPosition(StreamRow exported) {
    Object row = describeExportedRow(exported).getLast();
    return rows.getAllRows().stream().noneMatch(committed -> committed.row().equals(row));
  }

  private static boolean isReplaced(StreamRow stored, List<StreamRow> candidates) {
    return candidates.stream()
        .filter(other -> other.row().tableId() == stored.row().tableId())
        .filter(other -> Arrays.equals(other.row().key(), stored.row().key()))
        .anyMatch(other -> other.row().version() > stored.row().version());
  }

  private static List<Object> describeLostRow(StreamRow row) {
    return List.of(row.partition(), row.kind(), row.row());
  }

  private static List<Object> describeExportedRow(StreamRow row) {
    LostRow lost = row.decodeLostRow();
    return List.of(
        row.partition(),
        lost.kind(),
        new StoredRow(lost.tableId(), lost.key(), lost.value(), lost.version(), lost.position()));
  }
}
