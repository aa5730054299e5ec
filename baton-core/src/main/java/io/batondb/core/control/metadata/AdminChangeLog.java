package io.batondb.core.control.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The latest decisions on administrative changes, oldest first. Each is committed with the
 * documents that it changes.
 *
 * @param version the role store's version of this document, which counts the batches of decisions
 */
public record AdminChangeLog(long version, List<Entry> entries) {
  public static final AdminChangeLog EMPTY = new AdminChangeLog(0, List.of());
  public static final int MAX_BATCH_COUNT = 128;
  private static final int MAX_ENTRY_COUNT = 512;

  /**
   * One decision.
   *
   * @param subjectHash identifies the table, link, server or setting; a collision costs a retry
   * @param applied false if the entry only invalidates the attempts that are still in transit
   * @param continuesBatch whether it was committed together with the entry before it
   */
  public record Entry(
      long changeId,
      int subjectHash,
      boolean applied,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean continuesBatch) {}

  public boolean hasApplied(long changeId) {
    return entries.stream().anyMatch(entry -> entry.applied() && entry.changeId() == changeId);
  }

  /** Returns whether this log has every decision after {@code baseVersion}. */
  public boolean coversVersion(long baseVersion) {
    return baseVersion <= version && baseVersion >= version - listBatchStarts().length;
  }

  private int[] listBatchStarts() {
    return IntStream.range(0, entries.size())
        .filter(index -> !entries.get(index).continuesBatch())
        .toArray();
  }

  private List<Entry> getLatestBatches(long batchCount) {
    int[] starts = listBatchStarts();
    return batchCount == 0
        ? List.of()
        : entries.subList(starts[(int) Math.max(0, starts.length - batchCount)], entries.size());
  }

  /** Returns whether no decision after {@code baseVersion} has had {@code subjectHash}. */
  public boolean isUnchangedSince(long baseVersion, int subjectHash) {
    return coversVersion(baseVersion)
        && getLatestBatches(version - baseVersion).stream()
            .noneMatch(entry -> entry.subjectHash() == subjectHash);
  }

  /** Returns whether the latest entry of {@code subjectHash} is one that was not applied. */
  public boolean endsUnapplied(int subjectHash) {
    return entries.reversed().stream()
        .filter(entry -> entry.subjectHash() == subjectHash)
        .limit(1)
        .anyMatch(entry -> !entry.applied());
  }

  /** Returns the next version. An empty {@code batch} gets an entry without a subject. */
  public AdminChangeLog appendBatch(List<Entry> batch) {
    Stream<Entry> added =
        batch.isEmpty() ? Stream.of(new Entry(0, 0, false, false)) : batch.stream();
    List<Entry> kept =
        new AdminChangeLog(version, Stream.concat(entries.stream(), added).toList())
            .getLatestBatches(MAX_BATCH_COUNT);
    return new AdminChangeLog(
        version + 1,
        kept.stream()
            .skip(Math.max(0, kept.size() - MAX_ENTRY_COUNT))
            .dropWhile(Entry::continuesBatch)
            .toList());
  }
}
