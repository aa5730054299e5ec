package io.batondb.verification.simulation.workload;

import io.batondb.producer.Destination;
import io.batondb.producer.load.ChunkGapException;
import io.batondb.producer.loss.MarkedRow;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SideWorkload;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.storage.StoredRow;
import io.batondb.verification.simulation.workload.SideTableClient.Mutation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One sequential writer that mixes client writes with loads whose chunks repeat keys, and that
 * resumes or abandons a load after a failover.
 *
 * <p>Its model knows no versions and no positions. Once every loss report is replayed, each key
 * must be as if nothing had been lost: a client write ranks by its step, a load's row by the step
 * that opened the load and then by its order in the load, and the highest acknowledged rank wins.
 */
public final class LoadOrderWorkload implements SideWorkload {

  /** Only the multiples of this get deletes. For the others, a value identifies the mutation. */
  private static final int DELETED_KEY_DIVISOR = 3;

  private static final int MAX_STEP_COUNT = 60;

  /** The keys of a step come from a sliding window, so that later steps do not hide an error. */
  private static final int WINDOW_KEY_COUNT = 5;

  private static final int KEY_COUNT = MAX_STEP_COUNT / 2 + WINDOW_KEY_COUNT;
  private static final long MAX_CLOCK_OFFSET_MICROS = 15_000_000;
  private static final Comparator<Entry> RANK =
      Comparator.<Entry>comparingInt(entry -> entry.step).thenComparingInt(entry -> entry.index);

  private final SimulatedPair pair;
  private final EventQueue events;
  private final SideTableClient client;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Load> loads = new ArrayList<>();
  private final CompletableFuture<?> end;
  private final Map<Integer, CompletableFuture<Boolean>> futuresByChunkCount = new TreeMap<>();

  /** Where each mutation was committed, by a client, a load or a replay. */
  private final Map<RowKey.Entry, Set<Receipt>> receiptsByMutation = new HashMap<>();

  private int savedChunkCount;
  private int stepCount;
  private long maxVersion;
  private boolean stopped;

  /** A mutation that has been sent. */
  private static final class Entry {
    final Mutation mutation;
    final int step;
    final int index;

    /** An epoch that had begun before the last acknowledged attempt, or 0 if there is none. */
    long acknowledgedEpoch;

    Entry(Mutation mutation, int step, int index) {
      this.mutation = mutation;
      this.step = step;
      this.index = index;
    }

    @Override
    public String toString() {
      return "%s step=%d acknowledgedEpoch=%d".formatted(mutation.value(), step, acknowledgedEpoch);
    }
  }

  private static final class Load {
    final int step;
    final List<List<Entry>> chunks = new ArrayList<>();
    int nextChunk = 1;

    Load(int step) {
      this.step = step;
    }

    String getId() {
      return "load-" + step;
    }
  }

  /** Starts at once. */
  public LoadOrderWorkload(Deployment deployment) {
    pair = deployment.getPair();
    events = deployment.getEvents();
    client = new SideTableClient(deployment, pair, events.drawElement(pair.getClusters()));
    end =
        client
            .createTable(Destination.ANY_SERVER)
            .thenCompose(_ -> runSteps())
            .handle((_, failure) -> failure == null);
    pair.addRowObserver(this::recordRow);
    deployment.addSideWorkload(this);
  }

  private void recordRow(SimulatedServer server, int partition, StoredRow row) {
    if (client.hasTable(row.tableId())) {
      receiptsByMutation
          .computeIfAbsent(RowKey.decodeEntry(row), _ -> new HashSet<>())
          .add(server.createReceipt(partition, row));
    }
  }

  private boolean isReportedLost(Mutation mutation) {
    return getReceipts(mutation).stream().anyMatch(pair::mayBeLost);
  }

  private Set<Receipt> getReceipts(Mutation mutation) {
    var entry = new RowKey.Entry(client.toRowKey(mutation.key()).getName(), mutation.value());
    return receiptsByMutation.getOrDefault(entry, Set.of());
  }

  /** Returns whether {@code mutation} has two versions, in a partition with a revived entry. */
  private boolean hasRevivedAttempt(Mutation mutation) {
    Set<Receipt> receipts = getReceipts(mutation);
    return receipts.stream().map(Receipt::version).distinct().count() > 1
        && receipts.stream()
            .allMatch(receipt -> pair.getLogs().hasRevivedEntry(receipt.partition()));
  }

  /** A failed client write or opening may take effect at any later time, so it ends the run. */
  private CompletableFuture<Boolean> runSteps() {
    if (stopped || ++stepCount > MAX_STEP_COUNT) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<?> step;
    if (loads.isEmpty() || events.drawChance(0.1)) {
      step = openLoad();
    } else if (events.drawChance(0.3)) {
      step = writeRow();
    } else {
      step = putChunk(events.drawChance(0.7) ? loads.getLast() : events.drawElement(loads));
    }
    return step.thenCompose(_ -> client.startTimer(events.drawDuration(10, 1000)))
        .thenCompose(_ -> runSteps());
  }

  private Entry addEntry(int step) {
    int key = stepCount / 2 + events.getRandom().nextInt(WINDOW_KEY_COUNT);
    String value =
        key % DELETED_KEY_DIVISOR == 0 && events.drawChance(0.3)
            ? null
            : client.getName() + "-" + entries.size();
    entries.add(new Entry(new Mutation(key, value), step, entries.size()));
    return entries.getLast();
  }

  private CompletableFuture<?> writeRow() {
    Entry entry = addEntry(stepCount);
    long epoch = client.getEpoch();
    return client
        .writeRow(entry.mutation)
        .thenAccept(receipt -> {
          entry.acknowledgedEpoch = epoch;
          maxVersion = Math.max(maxVersion, receipt.version());
        });
  }

  /** Chooses the version as a server would whose clock may be ahead. */
  private CompletableFuture<?> openLoad() {
    var load = new Load(stepCount);
    long offsetMicros =
        events.drawChance(0.5) ? events.getRandom().nextLong(MAX_CLOCK_OFFSET_MICROS) : 0;
    // A version that is minutes ahead of an unconfirmed time waits for as long as that lasts.
    long timeMicros =
        isTimeConfirmed()
            ? client.getTimeMicros()
            : Math.min(
                client.getTimeMicros(), Machine.getTrueMicros(events) + MAX_CLOCK_OFFSET_MICROS);
    maxVersion = Math.max(maxVersion + 1, timeMicros + offsetMicros);
    return client.openLoad(load.getId(), maxVersion).thenAccept(_ -> loads.add(load));
  }

  private boolean isTimeConfirmed() {
    return pair.getServers().stream()
        .map(SimulatedServer::findNode)
        .map(node -> node == null ? null : node.findClock())
        .allMatch(clock -> clock != null && clock.isConfirmed());
  }

  private CompletableFuture<?> putChunk(Load load) {
    if (load.nextChunk > load.chunks.size()) {
      load.chunks.add(
          Stream.generate(() -> addEntry(load.step))
              .limit(events.getRandom().nextInt(1, 9))
              .toList());
    }
    List<Entry> chunk = load.chunks.get(load.nextChunk - 1);
    long epoch = client.getEpoch();
    return client
        .putChunk(
            load.getId(), load.nextChunk, chunk.stream().map(entry -> entry.mutation).toList())
        .handle((_, failure) -> {
          if (failure == null) {
            chunk.forEach(entry -> entry.acknowledgedEpoch = epoch);
            load.nextChunk++;
            waitForChunks(++savedChunkCount).complete(true);
          } else if (events.drawChance(0.5)) {
            loads.remove(load);
          } else if (failure instanceof ChunkGapException gap) {
            load.nextChunk = Math.toIntExact(Math.min(gap.getNextChunk(), load.nextChunk));
          }
          return load;
        });
  }

  /** Returns a future that completes once {@code chunkCount} chunks have been acknowledged. */
  public CompletableFuture<Boolean> waitForChunks(int chunkCount) {
    return futuresByChunkCount.computeIfAbsent(chunkCount, _ -> new CompletableFuture<>());
  }

  public boolean hasSavedChunk() {
    return savedChunkCount > 0;
  }

  @Override
  public CompletableFuture<?> stop() {
    stopped = true;
    return end;
  }

  @Override
  public boolean needsReplay() {
    return true;
  }

  @Override
  public CompletableFuture<?> checkMarks(List<MarkedRow> rows) {
    Map<Integer, NavigableMap<Entry, MarkedRow.State>> statesByKey = new TreeMap<>();
    Set<Entry> unorderedEntries = new HashSet<>();
    for (MarkedRow marked : rows) {
      if (marked.row().hasUnknownProducer()) {
        client.findValue(marked.row()).map(this::getEntry).ifPresent(unorderedEntries::add);
      }
      client
          .findValue(marked.row())
          .map(this::getEntry)
          .filter(entry -> entry.mutation.key() % DELETED_KEY_DIVISOR != 0)
          .ifPresent(entry ->
              statesByKey
                  .computeIfAbsent(entry.mutation.key(), _ -> new TreeMap<>(RANK))
                  .put(entry, marked.state()));
    }
    return CompletableFuture.allOf(
        statesByKey.entrySet().stream()
            .map(states ->
                client
                    .readValue(states.getKey())
                    .thenAccept(value ->
                        checkStates(
                            states.getValue(), value.map(this::getEntry), unorderedEntries)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private Entry getEntry(String value) {
    return entries.stream()
        .filter(entry -> value.equals(entry.mutation.value()))
        .findFirst()
        .orElseThrow();
  }

  /** The export does not say where in their loads {@code unorderedEntries} were. */
  private void checkStates(
      NavigableMap<Entry, MarkedRow.State> states,
      Optional<Entry> stored,
      Set<Entry> unorderedEntries) {
    states.forEach((lost, state) -> {
      int comparison = stored.map(entry -> RANK.compare(entry, lost)).orElse(-1);
      MarkedRow.State expectedState = MarkedRow.State.SUPERSEDED;
      if (comparison <= 0 && states.higherKey(lost) == null) {
        expectedState = comparison == 0 ? MarkedRow.State.RECOVERED : MarkedRow.State.MISSING;
      }
      boolean undecidable =
          unorderedEntries.contains(lost)
              && comparison != 0
              && stored.filter(entry -> entry.step == lost.step).isPresent();
      // A recovery may have revived an earlier attempt of the same write, with a lower version.
      boolean mayBeEarlierAttempt =
          expectedState == MarkedRow.State.RECOVERED && hasRevivedAttempt(lost.mutation);
      if (state != expectedState
          && !(undecidable && state == MarkedRow.State.UNDECIDED)
          && !(mayBeEarlierAttempt && state == MarkedRow.State.MISSING)) {
        client.reportViolation(
            "the lost row %s has state=%s, not expectedState=%s; the stored row is %s"
                .formatted(lost, state, expectedState, stored));
      }
    });
  }

  @Override
  public CompletableFuture<?> finish() {
    return CompletableFuture.allOf(
            IntStream.range(0, entries.isEmpty() ? 0 : KEY_COUNT)
                .mapToObj(key -> client.readValue(key).thenAccept(value -> checkValue(key, value)))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> client.dropTables());
  }

  /** A mutation is certain unless it was lost, and that or a later export is incomplete. */
  private void checkValue(int key, Optional<String> value) {
    long minCertainEpoch =
        pair.getLossReports().stream()
            .filter(report -> !Boolean.TRUE.equals(report.exportComplete()))
            .mapToLong(LossReport::epoch)
            .reduce(1, Math::max);
    List<Entry> ranked =
        entries.stream()
            .filter(entry -> entry.mutation.key() == key)
            .sorted(RANK.reversed())
            .toList();
    Set<Optional<String>> possibleValues = new HashSet<>();
    boolean certain = false;
    for (int index = 0; index < ranked.size() && !certain; index++) {
      possibleValues.add(Optional.ofNullable(ranked.get(index).mutation.value()));
      Entry entry = ranked.get(index);
      certain = entry.acknowledgedEpoch >= (isReportedLost(entry.mutation) ? minCertainEpoch : 1);
    }
    if (!possibleValues.contains(value) && (certain || value.isPresent())) {
      client.reportViolation(
          "after the replay, key=%d has value=%s; its mutations by descending rank are %s"
              .formatted(key, value, ranked));
    }
  }
}
