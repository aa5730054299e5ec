package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ClientCore;
import io.batondb.client.Page;
import io.batondb.client.ReadOptions;
import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.producer.load.LoadChunk;
import io.batondb.producer.load.LoadListener;
import io.batondb.producer.load.LoadProducer;
import io.batondb.producer.load.LoadProgress;
import io.batondb.producer.load.LoadSettings;
import io.batondb.producer.load.LoadTarget;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.LinkSequence;
import io.batondb.protocol.message.TimeRepairRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A source and a target pair with no link yet, a model of the rows that the target must get, and a
 * record of what links send.
 */
final class LinkFixture {
  static final String LINK = Deployment.LINK;
  static final String TABLE = RowKey.TABLE;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  final EventQueue events;
  final Deployment deployment;
  final Side source;
  final Side target;
  final Map<String, String> expectedValues = new TreeMap<>();
  final List<Sent> sentRequests = new ArrayList<>();
  private int writeCount;

  /** A request that a server of the source has sent to the target. */
  record Sent(Machine sender, Message request) {
    boolean isBackfillPage() {
      return request instanceof WriteRequest write
          && !LinkSequence.isComplete(write.batch().sequence())
          && write.batch().rows().rowCount() > 0;
    }
  }

  /** The source or the target, and a client of it. */
  record Side(SimulatedPair pair, Router router, ClientCore client) {}

  LinkFixture(long seed) {
    this(seed, Long.MAX_VALUE, NodeSettings.DEFAULT.tombstoneGrace());
  }

  /** An odd {@code seed} gives the source more partitions than the target, an even one fewer. */
  LinkFixture(long seed, long logBudgetBytes, Duration tombstoneGrace) {
    this(
        seed,
        seed % 2 == 1 ? 4 : 2,
        seed % 2 == 1 ? 2 : 8,
        NodeSettings.DEFAULT
            .withDiskLimits(logBudgetBytes, 1 << 20)
            .withTombstoneGrace(tombstoneGrace));
  }

  LinkFixture(
      long seed, int sourcePartitionCount, int targetPartitionCount, NodeSettings settings) {
    events = new EventQueue(seed);
    deployment =
        new Deployment(
            events,
            new DeploymentSettings(
                3,
                targetPartitionCount,
                3,
                sourcePartitionCount,
                Duration.ofMillis(35),
                4 << 20,
                settings),
            settings);
    deployment.getServers().forEach(SimulatedServer::start);
    source = connect(deployment.getThirdCluster());
    target = connect(deployment.getPair());
    deployment
        .getNetwork()
        .addObserver((sender, receiver, message) -> {
          if (source.pair().findServer(sender) != null
              && target.pair().findServer(receiver) != null
              && message instanceof Envelope envelope) {
            sentRequests.add(new Sent(sender, envelope.body()));
          }
        });
    changeLinks(new AdminRequest.DropLink(LINK));
    awaitResult(source.client().createTable(TABLE, RowKey.SCHEMA));
  }

  private Side connect(SimulatedPair pair) {
    Router router =
        pair.startRouter(deployment.addClientMachine("client", "office").startProcess(), null);
    return new Side(pair, router, new ClientCore(router, TIMEOUT));
  }

  Operator createOperator() {
    return new Operator(
        target.pair(),
        deployment.addClientMachine("operator", "office"),
        new History(events::getNanoTime));
  }

  void createTargetTable() {
    awaitResult(target.client().createTable(TABLE, RowKey.SCHEMA));
  }

  InboundLink describeLink(String... tables) {
    return new InboundLink(
        LINK,
        target.pair().getRoles().pairId(),
        target.pair().getSeeds(),
        List.of(tables),
        false,
        0);
  }

  void createLink(String... tables) {
    changeLinks(new AdminRequest.CreateLink(describeLink(tables)));
  }

  void setPaused(boolean paused) {
    changeLinks(new AdminRequest.UpdateLink(LINK, paused, null));
    events.runFor(Duration.ofSeconds(1));
  }

  void changeLinks(AdminRequest request) {
    call(source, Destination.ANY_SERVER, request, InboundLinks.class);
  }

  <T extends Message> T call(
      Side side, Destination destination, Message request, Class<T> responseType) {
    var response = new CompletableFuture<T>();
    side.router()
        .call(
            destination,
            request,
            responseType,
            side.router().computeDeadline(TIMEOUT),
            response::complete,
            response::completeExceptionally);
    return awaitResult(response);
  }

  /**
   * Writes the keys {@code [0, keyCount)} to the source, with values of about {@code valueBytes}.
   */
  void putRows(int keyCount, int valueBytes) {
    assertThat(awaitResult(source.client().putAll(TABLE, createRows(keyCount, valueBytes))))
        .allMatch(result -> result.receipt() != null);
  }

  /** Like {@link #putRows}, as a bulk load whose rows all have {@code version}. */
  void loadRows(int keyCount, int valueBytes, long version) {
    var codec = new RowCodec(RowKey.SCHEMA);
    var rows = new RowBlock.Builder();
    createRows(keyCount, valueBytes)
        .forEach(row ->
            rows.add(
                codec.encodeKey(Map.of("parcel", row.get("parcel"), "hop", 0L)),
                codec.encodeValue(row),
                RowBlock.NO_VERSION));
    loadBlock(rows.build(), version);
  }

  /** Like {@link #deleteRow}, as a bulk load with {@code version}. */
  void loadDelete(int key, long version) {
    expectedValues.remove("p" + key);
    var rows = new RowBlock.Builder();
    rows.add(
        new RowCodec(RowKey.SCHEMA).encodeKey(new RowKey("p" + key, 0).toColumns()),
        null,
        RowBlock.NO_VERSION);
    loadBlock(rows.build(), version);
  }

  private void loadBlock(RowBlock rows, long version) {
    LoadChunk chunk = LoadChunk.split(rows, source.pair().getPartitionCount());
    Catalog catalog =
        call(source, Destination.ANY_SERVER, new AdminRequest.GetCatalog(), Catalog.class);
    var load =
        new LoadTarget(
            Objects.requireNonNull(catalog.findTable(TABLE)).id(),
            catalog.version(),
            "load-" + ++writeCount,
            version);
    var result = new CompletableFuture<LoadProgress>();
    new LoadProducer(
            source.router(),
            load,
            LoadSettings.DEFAULT,
            (number, onChunk, _) -> onChunk.accept(number == 1 ? chunk : null),
            new LoadListener() {
              @Override
              public void onCompleted(LoadProgress progress) {
                result.complete(progress);
              }

              @Override
              public void onFailure(BatonException exception) {
                result.completeExceptionally(exception);
              }
            })
        .start();
    awaitResult(result);
  }

  List<Map<String, Object>> createRows(int keyCount, int valueBytes) {
    var rows = new ArrayList<Map<String, Object>>();
    for (int key = 0; key < keyCount; key++) {
      // Random bytes keep their size in a compressed log.
      var bytes = new byte[valueBytes];
      new SplittableRandom(++writeCount).nextBytes(bytes);
      String value = writeCount + Base64.getEncoder().encodeToString(bytes);
      expectedValues.put("p" + key, value);
      rows.add(Map.of("parcel", "p" + key, "hop", 0L, "value", value));
    }
    return rows;
  }

  void deleteRow(int key) {
    expectedValues.remove("p" + key);
    awaitResult(source.client().delete(TABLE, new RowKey("p" + key, 0).toColumns()));
  }

  /** Runs until the source has saved its state and truncated what it may. */
  void waitForTruncation() {
    events.runFor(NodeSettings.DEFAULT.checkpointInterval().plusSeconds(5));
  }

  void setClockOffsets(Duration offset) {
    deployment.getServers().forEach(server -> server.getMachine().setClockOffset(offset));
    source.pair().getRoleStore().getMachine().setClockOffset(offset);
    target.pair().getRoleStore().getMachine().setClockOffset(offset);
  }

  /** Returns whether the repair of the partition's time is running. */
  boolean requestRepair(Side side, int partition) {
    return call(
            side,
            Destination.OWNER_LEADER,
            new TimeRepairRequest(partition),
            TimeRepairRequest.Response.class)
        .repairing();
  }

  long getSourceLogBytes() {
    return source.pair().getServers().getFirst().getDisk().getImage().getLogSizeBytes();
  }

  long countBackfillPages() {
    return sentRequests.stream().filter(Sent::isBackfillPage).count();
  }

  PathFilter selectLinkTraffic() {
    return PathFilter.between(
        machine -> source.pair().findServer(machine) != null,
        machine -> target.pair().findServer(machine) != null);
  }

  PairStatus.LinkStatus getStatus() {
    return awaitResult(source.client().getStatus()).links().getFirst();
  }

  void waitForError(String text) {
    runUntil(
        "the error '" + text + "'",
        () -> getStatus().errors().stream().anyMatch(error -> error.contains(text)));
    assertThat(getStatus().describeState()).isEqualTo("stalled");
  }

  /**
   * Waits until the link reports no backlog and no error. The target must then have exactly the
   * expected rows.
   */
  void verifyTarget() {
    runUntil(
        "the link had caught up",
        () -> {
          PairStatus.LinkStatus status = getStatus();
          return status.errors().isEmpty() && Long.valueOf(0).equals(status.pendingPositions());
        });
    Map<String, String> values = readTargetValues();
    assertThat(values.keySet()).isEqualTo(expectedValues.keySet());
    assertThat(expectedValues.keySet())
        .allMatch(key -> expectedValues.get(key).equals(values.get(key)), "has the last value");
  }

  Map<String, String> readTargetValues() {
    var values = new TreeMap<String, String>();
    String pageToken = null;
    do {
      Page page =
          awaitResult(target.client().scan(TABLE, ReadOptions.STRONG.withPageToken(pageToken)));
      page.rows().forEach(row -> values.put((String) row.get("parcel"), (String) row.get("value")));
      pageToken = page.nextPageToken();
    } while (pageToken != null);
    return values;
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    runUntil("a request had a result", future::isDone);
    return future.join();
  }

  void runUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = events.getNanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(events.getNanoTime())
          .as("the simulated time until %s", description)
          .isLessThan(deadlineNanos);
      events.runFor(Duration.ofMillis(10));
    }
  }
}
