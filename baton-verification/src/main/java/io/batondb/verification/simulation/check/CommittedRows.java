package io.batondb.verification.simulation.check;

import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.ProducerId;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.cluster.DurableLogs;
import io.batondb.verification.simulation.cluster.DurableRange;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.storage.StoredRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Every row that any server of a pair has applied, lost tails included. It checks P3 and P9 as they
 * arrive: a row is applied only once a majority has it on disk, and a position of an epoch holds
 * the same row on every replica of both clusters, across restarts.
 */
public final class CommittedRows {
  private record Slot(int partition, long epoch, long position) {}

  /** A row that a server of {@code group} has applied in a slot that had another one. */
  private record Conflict(DurableLogs.Group group, StreamRow row) {}

  private final SimulatedPair pair;
  private final History history;
  private final Map<Slot, StreamRow> rows = new LinkedHashMap<>();
  private final Map<String, Set<Slot>> slotsByCluster = new HashMap<>();

  private final List<Conflict> conflictingRows = new ArrayList<>();

  private boolean forkExpected;
  private Predicate<byte[]> isCheckedKey = _ -> true;

  /** Starts to observe {@code pair}. */
  public CommittedRows(SimulatedPair pair, History history) {
    this.pair = pair;
    this.history = history;
    pair.addRowObserver(this::recordRow);
  }

  /** Accepts two rows at one position from now on, and keeps the first. */
  public void expectFork() {
    forkExpected = true;
  }

  /** Omits the rows of all other encoded keys from every later result. */
  public void retainKeys(Predicate<byte[]> filter) {
    isCheckedKey = filter;
  }

  private boolean isChecked(StreamRow row) {
    return isCheckedKey.test(row.row().key());
  }

  private void recordRow(SimulatedServer server, int partition, StoredRow row) {
    var slot = new Slot(partition, server.getEpochAt(partition, row.position()), row.position());
    slotsByCluster.computeIfAbsent(server.getInfo().cluster(), _ -> new HashSet<>()).add(slot);
    StreamRow known =
        rows.computeIfAbsent(
            slot,
            _ ->
                new StreamRow(
                    partition, slot.epoch(), getKind(server, slot), row, history.getTime()));
    if (known.row().equals(row)) {
      return;
    }
    if (!forkExpected && !mayBeReplacedByRevivedEntry(known)) {
      throw new AssertionError(
          "P9: partition=%d has applied both %s and %s".formatted(partition, known.row(), row));
    }
    // An Offline cluster's row displaces no write of the Active, so it belongs to no epoch.
    long epoch = server.getInfo().cluster().equals(pair.findOfflineCluster()) ? 0 : slot.epoch();
    conflictingRows.add(
        new Conflict(
            server.getGroup(partition),
            new StreamRow(partition, epoch, known.kind(), row, history.getTime())));
  }

  /** An entry that a restore has revived can replace only a row that a restore has erased. */
  private boolean mayBeReplacedByRevivedEntry(StreamRow row) {
    return pair.getLogs().hasRecoveryRevivedEntry(row.partition())
        || (pair.getLogs().hasRevivedEntry(row.partition())
            && pair.getClusters().stream()
                .flatMap(pair::streamRestores)
                .anyMatch(restore -> restore.hasErased(row.appliedAt())));
  }

  /** Returns every applied row, including both sides of a fork. */
  List<StreamRow> getAllRows() {
    return listRows(_ -> true);
  }

  /** Omits the revived rows that a seed has applied, and then replaced with a snapshot. */
  List<StreamRow> getRowsOfAllStreams() {
    return listRows(conflict ->
        pair.getLogs()
            .streamRevivals(conflict.row().partition())
            .noneMatch(revival ->
                revival.group().equals(conflict.group())
                    && revival.isDiscarded(conflict.row().row().position())));
  }

  private List<StreamRow> listRows(Predicate<Conflict> includesConflict) {
    return Stream.concat(
            rows.values().stream(),
            conflictingRows.stream().filter(includesConflict).map(Conflict::row))
        .filter(this::isChecked)
        .toList();
  }

  private ProducerId.Kind getKind(SimulatedServer server, Slot slot) {
    DurableRange range =
        pair.getLogs()
            .findCommittedRange(
                server.getGroup(slot.partition()),
                slot.position(),
                candidate ->
                    candidate.epoch() == slot.epoch()
                        && (candidate.record() == null
                            || !candidate.record().getBatches().isEmpty()));
    if (range == null || range.record() == null) {
      throw new AssertionError(
          "P3: server=%s applied %s before a majority had it on disk".formatted(server, slot));
    }
    var kinds = new TreeMap<Long, ProducerId.Kind>();
    range.record().forEachBatch((batch, position) -> kinds.put(position, batch.producer().kind()));
    return kinds.floorEntry(slot.position()).getValue();
  }

  /**
   * Returns the rows of the stream that led to {@code epoch} or began with it, each partition's in
   * order.
   */
  List<StreamRow> getTimeline(long epoch) {
    List<LossReport> reports = pair.getLossReports();
    long endEpoch =
        reports.stream()
            .mapToLong(LossReport::epoch)
            .filter(next -> next > epoch)
            .min()
            .orElse(Long.MAX_VALUE);
    return rows.values().stream()
        .filter(this::isChecked)
        .filter(row ->
            row.epoch() < endEpoch
                && reports.stream()
                    .noneMatch(
                        report -> report.epoch() <= epoch && report.isLost(row.getReceipt())))
        .toList();
  }

  /** Returns the rows that no failover has lost, of the tables that still exist. */
  List<StreamRow> getSurvivingRows() {
    return getTimeline(Long.MAX_VALUE).stream()
        .filter(row -> !pair.isDropped(row.row().tableId()))
        .toList();
  }

  List<StreamRow> getLostRows(LossReport report) {
    return getTimeline(report.epoch() - 1).stream()
        .filter(row -> report.isLost(row.getReceipt()))
        .toList();
  }

  boolean hasApplied(String cluster, StreamRow row) {
    return slotsByCluster
        .getOrDefault(cluster, Set.of())
        .contains(new Slot(row.partition(), row.epoch(), row.row().position()));
  }

  /** Returns whether a writer has got the receipt of {@code row}. */
  boolean isAcknowledged(StreamRow row) {
    return history.getWrites().stream()
        .anyMatch(write -> row.getReceipt().equals(write.getReceipt()));
  }
}
