import io.batondb.client.BatonClient;
import io.batondb.client.BatonClientBuilder;
import io.batondb.transport.NettyRuntime;
import io.batondb.transport.TransportSecurity;
import io.batondb.protocol.wire.MessageCodec;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

static final String TABLE = "scans";
static final long PROBE_INTERVAL_NANOS = 5_000_000;

/** The clients of benchmarks/redeployments. Arguments: seeds tlsDirectory [clientCount partitionCount rolloutSeconds]. */
void main(String[] arguments) {
  var runtime = NettyRuntime.create("clients", MessageCodec.CLIENT, 0, Map.of(), TransportSecurity.create(Path.of(arguments[1]), false));
  BatonClientBuilder builder = BatonClient.builder().seeds(arguments[0].split(",")).runtime(runtime);
  try {
    if (arguments.length == 2) {
      runProbe(builder.build());
    } else {
      startClients(builder, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]), Long.parseLong(arguments[4]));
      IO.readln("started\n");
    }
  } catch (RuntimeException failure) {
    failure.printStackTrace();
  }
  System.exit(1);
}

Map<String, Object> createRow(String parcel) {
  return Map.of("parcel", parcel, "step", 0L, "note", parcel);
}

/** Each client writes one row to every partition, which gives it a cursor there, and stays connected. */
void startClients(BatonClientBuilder builder, int clientCount, int partitionCount, long rolloutSeconds) {
  var rowsByPartition = new HashMap<Integer, Map<String, Object>>();
  try (BatonClient client = builder.build()) {
    var rows = IntStream.range(0, 16 * partitionCount).mapToObj(index -> createRow("parcel-" + index)).toList();
    var results = client.putAll(TABLE, rows).iterator();
    rows.forEach(row -> rowsByPartition.put(results.next().receipt().partition(), row));
  }
  var rows = List.copyOf(rowsByPartition.values());
  var tasks = new ArrayList<CompletableFuture<Void>>();
  var permits = new Semaphore(16);
  long startNanos = System.nanoTime();
  for (int index = 0; index < clientCount; index++) {
    LockSupport.parkNanos(startNanos + index * rolloutSeconds * 1_000_000_000 / clientCount - System.nanoTime());
    permits.acquireUninterruptibly();
    Runnable writeRows = () -> builder.build().putAll(TABLE, rows).forEach(result -> Objects.requireNonNull(result.receipt(), result::toString));
    tasks.add(CompletableFuture.runAsync(writeRows, Thread::startVirtualThread).whenComplete((_, _) -> permits.release()));
  }
  tasks.forEach(CompletableFuture::join);
}

/** Writes in an open loop and reads each row back. Prints the figures since the last line of input. */
void runProbe(BatonClient client) {
  var recorder = new Recorder(2);
  var failureCount = new AtomicLong();
  var indexes = new AtomicLong();
  long startNanos = System.nanoTime();
  Runnable writeRow = () -> {
    long dueNanos = startNanos + indexes.getAndIncrement() * PROBE_INTERVAL_NANOS;
    String parcel = "probe-" + dueNanos;
    client.putAsync(TABLE, createRow(parcel)).thenCompose(_ -> {
      recorder.recordValue(System.nanoTime() - dueNanos);
      return client.getAsync(TABLE, Map.of("parcel", parcel, "step", 0L));
    }).whenComplete((row, failure) -> {
      if (failure != null || row.isEmpty() || !parcel.equals(row.get().get("note"))) {
        failureCount.incrementAndGet();
      }
    });
  };
  Executors.newSingleThreadScheduledExecutor().scheduleAtFixedRate(writeRow, 0, PROBE_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
  while (IO.readln() != null) {
    Histogram waits = recorder.getIntervalHistogram();
    IO.println("{\"writes\": %d, \"failures\": %d, \"p50_millis\": %.1f, \"p99_millis\": %.1f, \"max_millis\": %.1f}".formatted(
        waits.getTotalCount(), failureCount.getAndSet(0), waits.getValueAtPercentile(50) / 1e6, waits.getValueAtPercentile(99) / 1e6, waits.getMaxValue() / 1e6));
  }
}
