package io.batondb.verification.simulation.check;

import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.LostRow;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.storage.StoredRow;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** P7: the counts and the export of a loss report hold exactly its lost rows. */
final class LossExportCheck {
  private final Deployment deployment;
  private final SimulatedPair pair;
  private final CommittedRows rows;
  private final History history;
  private final LossCauses causes;
  private final ConfirmedPositions confirmedPositions;

  /**
   * By the epoch of each report that may be incomplete, the rows that were discarded or may have
   * left the log for a good reason.
   */
  private final Map<Long, Predicate<StreamRow>> optionalRowsByEpoch = new HashMap<>();

  private Set<Integer> excludedPartitions = Set.of();

  LossExportCheck(
      Deployment deployment,
      CommittedRows rows,
      History history,
      LossCauses causes,
      ConfirmedPositions confirmedPositions) {
    this.deployment = deployment;
    pair = deployment.getPair();
    this.rows = rows;
    this.history = history;
    this.causes = causes;
    this.confirmedPositions = confirmedPositions;
  }

  /** See {@link LossCheck#excludePartitions}. */
  void excludePartitions(Set<Integer> partitions) {
    excludedPartitions = partitions;
  }

  /** {@code followsSuspension} is whether a repair or a fork has caused {@code report}. */
  void recordReport(LossReport report, boolean followsSuspension) {
    if (followsSuspension) {
      optionalRowsByEpoch.put(report.epoch(), _ -> true);
    } else if (!report.isFinal()) {
      return;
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

  /** {@code hasLostExport} is the result of {@link LossCheck#hasLostExport}. */
  void verifyExport(LossReport report, List<StreamRow> lostRows, boolean hasLostExport) {
    checkExport(report, lostRows.stream().filter(row -> !row.isExported()).toList(), hasLostExport);
    checkEarlierExports(report, lostRows, hasLostExport);
    checkLastPositions(report, lostRows);
  }

  /** Returns the lost rows of {@code report}, and the unverified ones that its export has too. */
  List<StreamRow> listReplayableRows(LossReport report) {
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

  static Set<List<Object>> collectExportedRows(LossReport report, List<StreamRow> candidates) {
    return candidates.stream()
        .filter(row -> row.row().tableId() == LostRow.getExportTableId(report.epoch()))
        .filter(row -> row.decodeLostRow().isMutation())
        .map(LossExportCheck::describeExportedRow)
        .collect(Collectors.toSet());
  }

  /**
   * The export of {@code report} has written the rows of earlier exports in its tail back to their
   * tables. A later loss may have taken them again.
   */
  private void checkEarlierExports(
      LossReport report, List<StreamRow> lostRows, boolean hasLostExport) {
    Predicate<StreamRow> isOptional =
        Boolean.TRUE.equals(report.exportComplete())
            ? _ -> false
            : Objects.requireNonNull(optionalRowsByEpoch.get(report.epoch()));
    Set<StoredRow> restored =
        (hasLostExport || pair.getRoles().getLastLossEpoch() > report.epoch()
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

  private void checkExport(LossReport report, List<StreamRow> lostRows, boolean hasLostExport) {
    Set<List<Object>> expected =
        lostRows.stream().map(LossExportCheck::describeLostRow).collect(Collectors.toSet());
    Set<List<Object>> exported =
        collectExportedRows(
            report,
            checkStoredRows(report, hasLostExport ? rows.getAllRows() : rows.getSurvivingRows()));
    boolean complete = Boolean.TRUE.equals(report.exportComplete());
    Predicate<StreamRow> isOptional =
        complete ? _ -> false : optionalRowsByEpoch.get(report.epoch());
    if (isOptional == null
        || !exported.stream().allMatch(row -> expected.contains(row) || isUnverified(report, row))
        || !lostRows.stream()
            .filter(isOptional.negate())
            .map(LossExportCheck::describeLostRow)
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
