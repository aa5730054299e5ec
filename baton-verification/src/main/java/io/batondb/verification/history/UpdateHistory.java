package io.batondb.verification.history;

import io.batondb.client.AtomicResult;
import io.batondb.client.Condition;
import io.batondb.client.ConditionalResult;
import io.batondb.client.RowWrite;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The plain, atomic, conditional and partial writes and the strong reads of one table, as its
 * clients have seen them. The check runs each partition key's writes on a {@link ParcelModel} in
 * the order of their receipts.
 *
 * <p>A tag may be used in a condition only if its row has a value that no other write has. A key is
 * checked until its first write with an unknown outcome began, and all keys until a replay began.
 * Not thread-safe.
 */
public final class UpdateHistory {
  private final History history;
  private final @Nullable String versionColumn;
  private final Map<Object, List<Call>> callsByParcel = new LinkedHashMap<>();
  private final Map<String, Map<String, Object>> rowsByTag = new HashMap<>();
  private final List<Violation> recordedViolations = new ArrayList<>();

  /**
   * One write of one or more rows, or a read if it has no {@code writes}. Its outcome is unknown at
   * first.
   */
  public final class Call {
    private final List<RowWrite> writes;
    private final long startEpoch;
    private final long invokedAt = history.getTime();
    private long returnedAt = Write.NEVER;
    private @Nullable AtomicResult result;
    private @Nullable Set<Map<String, Object>> rows;

    private Call(List<RowWrite> writes, long startEpoch) {
      this.writes = writes;
      this.startEpoch = startEpoch;
    }

    public void acknowledge(Receipt receipt) {
      acknowledge(new AtomicResult(true, receipt, List.of()));
    }

    public void acknowledge(ConditionalResult outcome) {
      Map<String, @Nullable Object> row = outcome.currentRow();
      acknowledge(
          new AtomicResult(
              outcome.applied(), outcome.receipt(), row == null ? List.of() : List.of(row)));
    }

    public void acknowledge(AtomicResult outcome) {
      result = outcome;
      returnedAt = history.getTime();
    }

    /** Records the rows that a read has returned. */
    public void recordRows(List<? extends Map<String, ?>> readRows) {
      rows = readRows.stream().map(ParcelModel::removeNulls).collect(Collectors.toSet());
      returnedAt = history.getTime();
    }

    /** Records that the call certainly had no effect. */
    public void refuse() {
      returnedAt = history.getTime();
    }

    private Receipt getReceipt() {
      return Objects.requireNonNull(result).receipt();
    }

    @Override
    public String toString() {
      return "%s(time=%d..%d, result=%s)"
          .formatted(
              writes.isEmpty() ? "read" : writes,
              invokedAt,
              returnedAt,
              result == null ? rows : result);
    }
  }

  /** Takes its times, failovers and replays from {@code history}. */
  public UpdateHistory(History history, @Nullable String versionColumn) {
    this.history = history;
    this.versionColumn = versionColumn;
  }

  /** Records a call that is about to be sent, no earlier than in {@code startEpoch}. */
  public Call beginCall(Object parcel, List<RowWrite> writes, long startEpoch) {
    var call = new Call(writes, startEpoch);
    callsByParcel.computeIfAbsent(parcel, _ -> new ArrayList<>()).add(call);
    return call;
  }

  /**
   * Records the row that has come with {@code tag}. It must precede the tag's use in a condition.
   */
  public void recordTag(String tag, Map<String, ?> row) {
    Map<String, Object> columns = Objects.requireNonNull(ParcelModel.removeNulls(row));
    Map<String, Object> previous = rowsByTag.putIfAbsent(tag, columns);
    if (previous != null && !previous.equals(columns)) {
      recordedViolations.add(
          new Violation(
              Violation.Rule.CONDITION,
              "tag=%s belongs to both %s and %s".formatted(tag, previous, columns)));
    }
  }

  /** Returns the first violation of each partition key. {@code reports} must be exact. */
  public List<Violation> findViolations(List<LossReport> reports) {
    return findViolations(reports, _ -> true);
  }

  /** Like {@link #findViolations(List)}, if {@code reports} are exact only for some keys. */
  public List<Violation> findViolations(List<LossReport> reports, Predicate<Object> isChecked) {
    var violations = new ArrayList<>(recordedViolations);
    callsByParcel.entrySet().stream()
        .filter(parcel -> isChecked.test(parcel.getKey()))
        .map(parcel -> findViolation(parcel.getValue(), reports))
        .filter(Objects::nonNull)
        .forEach(violations::add);
    return violations;
  }

  private @Nullable Violation findViolation(List<Call> calls, List<LossReport> reports) {
    long endTime =
        calls.stream()
            .filter(call -> !call.writes.isEmpty() && call.returnedAt == Write.NEVER)
            .mapToLong(call -> call.invokedAt)
            .reduce(history.getReplayTime(), Math::min);
    List<Call> writes =
        calls.stream()
            .filter(call ->
                call.result != null
                    && reports.stream().noneMatch(report -> report.isLost(call.getReceipt())))
            .sorted(Comparator.comparingLong(call -> call.getReceipt().position()))
            .toList();
    var states = new ArrayList<>(List.of(new ParcelModel(versionColumn, Map.of())));
    for (Call call : writes) {
      ParcelModel state = states.getLast();
      if (Objects.requireNonNull(call.result).applied()) {
        for (RowWrite write : call.writes) {
          state = state.applyWrite(write, call.getReceipt().version());
        }
      }
      states.add(state);
    }
    long latestInvocation = 0;
    for (int index = 0; index < writes.size(); index++) {
      Call call = writes.get(index);
      if (call.returnedAt < latestInvocation) {
        return new Violation(
            Violation.Rule.LINEARIZABILITY,
            call + " follows a write that began after it had returned");
      }
      latestInvocation = Math.max(latestInvocation, call.invokedAt);
      if (call.returnedAt < endTime
          && !hasExpectedOutcome(
              call,
              states.subList(index, countPossibleWrites(writes, call) + 1),
              () -> isRefusedForTagOfLostAttempt(call, calls, reports),
              () -> mayHaveSeenLostWrite(call, calls, reports))) {
        return new Violation(
            Violation.Rule.CONDITION, "%s contradicts %s".formatted(call, states.get(index)));
      }
    }
    return calls.stream()
        .filter(read ->
            read.rows != null
                && read.returnedAt < endTime
                && !mayHaveSeenLostWrite(read, calls, reports))
        .filter(read ->
            states
                .subList(countRequiredWrites(writes, read), countPossibleWrites(writes, read) + 1)
                .stream()
                .noneMatch(state -> state.collectRows().equals(read.rows)))
        .map(read ->
            new Violation(
                Violation.Rule.LINEARIZABILITY,
                "%s contradicts %s and the concurrent writes"
                    .formatted(read, states.get(countRequiredWrites(writes, read)))))
        .findFirst()
        .orElse(null);
  }

  /** A write that is applied again after a failover gives the same row another tag. */
  private boolean isRefusedForTagOfLostAttempt(
      Call call, List<Call> calls, List<LossReport> reports) {
    if (Objects.requireNonNull(call.result).applied()) {
      return false;
    }
    Set<Object> taggedValues =
        call.writes.stream()
            .map(write -> rowsByTag.get(write.condition().tag()))
            .filter(Objects::nonNull)
            .flatMap(row -> row.values().stream())
            .collect(Collectors.toSet());
    return !taggedValues.isEmpty()
        && calls.stream()
            .filter(other ->
                other.result != null && other.result.applied() && other.invokedAt < call.invokedAt)
            .filter(other ->
                reports.stream()
                    .map(LossReport::epoch)
                    .anyMatch(
                        epoch -> other.startEpoch < epoch && epoch <= other.getReceipt().epoch()))
            .flatMap(other -> other.writes.stream())
            .filter(write -> write.kind() != RowWrite.Kind.DELETE)
            .anyMatch(write -> taggedValues.containsAll(write.row().values()));
  }

  /**
   * {@code states} begin with that before {@code call}. A retry may return the row of a later one,
   * which a failover may then have lost.
   */
  private boolean hasExpectedOutcome(
      Call call,
      List<ParcelModel> states,
      BooleanSupplier isRefusedForLostTag,
      BooleanSupplier mayHaveLostRow) {
    AtomicResult result = Objects.requireNonNull(call.result);
    List<?> currentRows = result.currentRows().stream().map(ParcelModel::removeNulls).toList();
    Function<ParcelModel, List<?>> listConditionalRows =
        state ->
            call.writes.stream()
                .filter(write -> !write.condition().equals(Condition.NONE))
                .map(write -> state.findRow(write.row()))
                .filter(Objects::nonNull)
                .toList();
    boolean isAccepted =
        call.writes.stream()
            .allMatch(write ->
                states
                    .getFirst()
                    .isAccepted(
                        write, rowsByTag.get(write.condition().tag()), result.receipt().version()));
    return (result.applied() == isAccepted || isRefusedForLostTag.getAsBoolean())
        && (result.applied()
            || states.stream().map(listConditionalRows).anyMatch(currentRows::equals)
            || mayHaveLostRow.getAsBoolean());
  }

  /**
   * Returns the length of the prefix of {@code writes} that had taken effect when {@code call}
   * began.
   */
  private static int countRequiredWrites(List<Call> writes, Call call) {
    int count = writes.size();
    while (count > 0 && writes.get(count - 1).returnedAt > call.invokedAt) {
      count--;
    }
    return count;
  }

  /**
   * Returns the length of the prefix of {@code writes} that had begun when {@code call} returned.
   */
  private static int countPossibleWrites(List<Call> writes, Call call) {
    return (int) writes.stream().takeWhile(write -> write.invokedAt < call.returnedAt).count();
  }

  /** A write that was acknowledged after a failover may have had a lost attempt before it. */
  private static boolean mayHaveSeenLostWrite(
      Call read, List<Call> calls, List<LossReport> reports) {
    return reports.stream()
        .filter(report -> read.startEpoch < report.epoch())
        .anyMatch(report ->
            calls.stream()
                .filter(call ->
                    call.result != null
                        && call.startEpoch < report.epoch()
                        && call.invokedAt < read.returnedAt)
                .anyMatch(call ->
                    report.isLost(call.getReceipt())
                        || call.getReceipt().epoch() >= report.epoch()));
  }
}
