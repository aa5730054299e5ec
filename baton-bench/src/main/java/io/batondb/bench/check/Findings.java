package io.batondb.bench.check;

import io.batondb.protocol.Receipt;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the checks and the writers of one process have found. Thread-safe. */
public final class Findings {
  private static final int MAX_EXAMPLES_PER_KIND = 3;
  private static final int MAX_DEFERRED_COUNT = 200_000;

  private record DeferredFinding(Kind kind, List<Receipt> receipts, Supplier<String> description) {}

  /** A kind of finding. */
  public enum Kind {
    /** An acknowledged write that the Active lacks, or has with other content. */
    LOST_WRITE,
    /** A read that missed an acknowledged write, or returned a row that it must not return. */
    WRONG_READ,
    /**
     * An acknowledged write that the Active lacks, and that a forced failover's loss report covers.
     */
    REPORTED_LOSS,
    /** An acknowledged write whose time to live had ended before the final scan did. */
    EXPIRED_WRITE,
    FAILED_WRITE,
    FAILED_READ,
    /** A request that was due, but that the generator had not sent at the end of the run. */
    UNSENT_REQUEST
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final List<String> examples = new ArrayList<>();
  private final List<DeferredFinding> deferredFindings = new ArrayList<>();
  private @Nullable Predicate<Receipt> isReportedLost;

  /**
   * Adds {@code count} findings. {@code description} is evaluated only for the first few of a kind.
   */
  public synchronized void addFindings(Kind kind, long count, Supplier<String> description) {
    if (count > 0 && getCount(kind) < MAX_EXAMPLES_PER_KIND) {
      examples.add(kind + ": " + description.get());
    }
    counts.merge(kind, count, Long::sum);
  }

  /** Counts what is no defect, and so needs no example. */
  synchronized void addCount(Kind kind, long count) {
    if (count > 0) {
      counts.merge(kind, count, Long::sum);
    }
  }

  public void addFinding(Kind kind, Supplier<String> description) {
    addFindings(kind, 1, description);
  }

  /**
   * Adds a finding unless a forced failover has lost all writes with {@code receipts}. The decision
   * waits for {@link #applyLossReports}, because a read can miss a write before the report is
   * known.
   */
  synchronized void addUnlessLost(Kind kind, List<Receipt> receipts, Supplier<String> description) {
    if (isReportedLost == null && deferredFindings.size() < MAX_DEFERRED_COUNT) {
      deferredFindings.add(new DeferredFinding(kind, receipts, description));
    } else if (isReportedLost == null
        || receipts.isEmpty()
        || !receipts.stream().allMatch(isReportedLost)) {
      addFinding(kind, description);
    } else if (kind == Kind.LOST_WRITE) {
      addCount(Kind.REPORTED_LOSS, 1);
    }
  }

  /**
   * Sets which receipts the loss reports cover, and decides the deferred findings. It precedes
   * every use of the counts.
   */
  public synchronized void applyLossReports(Predicate<Receipt> isLost) {
    isReportedLost = isLost;
    deferredFindings.forEach(
        finding -> addUnlessLost(finding.kind(), finding.receipts(), finding.description()));
    deferredFindings.clear();
  }

  public synchronized long getCount(Kind kind) {
    return counts.getOrDefault(kind, 0L);
  }

  public synchronized Map<Kind, Long> getCounts() {
    return Map.copyOf(counts);
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
