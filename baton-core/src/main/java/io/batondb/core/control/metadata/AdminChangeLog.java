package io.batondb.core.control.metadata;

import java.util.List;
import java.util.stream.Stream;

/**
 * The latest decisions on administrative changes, oldest first. Each is committed with the
 * documents that it changes.
 *
 * @param version the role store's version of this document, which counts all decisions
 */
public record AdminChangeLog(long version, List<Entry> entries) {
  public static final AdminChangeLog EMPTY = new AdminChangeLog(0, List.of());
  public static final int MAX_ENTRY_COUNT = 128;

  /**
   * One decision.
   *
   * @param subjectHash identifies the table, link, server or setting; a collision costs a retry
   * @param applied false if the entry only invalidates the attempts that are still in transit
   */
  public record Entry(long changeId, int subjectHash, boolean applied) {}

  public boolean hasApplied(long changeId) {
    return entries.stream().anyMatch(entry -> entry.applied() && entry.changeId() == changeId);
  }

  /** Returns whether this log has every decision after {@code baseVersion}. */
  public boolean coversVersion(long baseVersion) {
    return baseVersion <= version && baseVersion >= version - entries.size();
  }

  /** Returns whether no decision after {@code baseVersion} has had {@code subjectHash}. */
  public boolean isUnchangedSince(long baseVersion, int subjectHash) {
    return coversVersion(baseVersion)
        && entries.reversed().stream()
            .limit(version - baseVersion)
            .noneMatch(entry -> entry.subjectHash() == subjectHash);
  }

  /** Returns whether the latest entry of {@code subjectHash} is one that was not applied. */
  public boolean endsUnapplied(int subjectHash) {
    return entries.reversed().stream()
        .filter(entry -> entry.subjectHash() == subjectHash)
        .limit(1)
        .anyMatch(entry -> !entry.applied());
  }

  public AdminChangeLog appendEntry(Entry entry) {
    return new AdminChangeLog(
        version + 1,
        Stream.concat(entries.stream(), Stream.of(entry))
            .skip(Math.max(0, entries.size() + 1 - MAX_ENTRY_COUNT))
            .toList());
  }
}
