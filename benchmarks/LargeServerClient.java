import io.batondb.client.BatonClient;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.schema.RowKeys;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

static final String TABLE = "scans";
static final int SCANS_PER_PARCEL = 8;
static final int ROWS_PER_SECOND_PER_WRITER = 200_000;
static final int MAX_BATCHES_IN_FLIGHT = 16;
static final Instant FIRST_SCAN_TIME = Instant.parse("2027-01-01T00:00:00Z");
static final String[] STATUSES = "PICKED_UP IN_TRANSIT ARRIVED_AT_HUB DEPARTED_HUB OUT_FOR_DELIVERY DELIVERED".split(" ");
static final String[] WORDS =
    "conveyor sorter chute trailer dock pallet cage route weight label damaged rescanned customs signature driver inbound".split(" ");

final List<Object[]> columnValues = Stream.generate(this::createColumnValues).limit(1 << 16).toList();
final Histogram writeMicros = new ConcurrentHistogram(2);
final Histogram lookupMicros = new ConcurrentHistogram(2);
final AtomicLong wrongCount = new AtomicLong();
final AtomicLong nextRound = new AtomicLong();

/** Each writer has its own client, so that no look-up waits for the encoding of a batch. */
BatonClient lookupClient;

int unknownPercent;

/** Bounds the number of distinct known parcels, so that their blocks can stay in the page cache. */
long maxParcelCount;

/** Round N has scan S of the parcel N - S * scanGap, for each S. */
long scanGap;

/**
 * The client of benchmarks/large-server. Prints one JSON line.
 * Arguments: seed tlsDirectory scanGap firstRound firstLiveRound rowsPerSecond lookupsPerSecond warmupSeconds seconds unknownPercent maxParcelCount.
 */
void main(String[] arguments) throws InterruptedException {
  var builder = BatonClient.builder().seeds(arguments[0]).tlsDirectory(Path.of(arguments[1]));
  lookupClient = builder.build();
  long[] numbers = Arrays.stream(arguments, 2, arguments.length).mapToLong(Long::parseLong).toArray();
  scanGap = numbers[0];
  nextRound.set(numbers[1]);
  unknownPercent = (int) numbers[7];
  maxParcelCount = numbers[8];
  var writeClients = Stream.generate(builder::build).limit(Math.ceilDiv(numbers[3], ROWS_PER_SECOND_PER_WRITER)).toList();
  long measuredFromNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(numbers[5]);
  long endNanos = measuredFromNanos + TimeUnit.SECONDS.toNanos(numbers[6]);
  var writers = writeClients.stream()
      .map(client -> Thread.ofPlatform().start(() -> runWrites(client, numbers[3] / writeClients.size(), measuredFromNanos, endNanos))).toList();
  runLookups(numbers[2], numbers[1], numbers[4], measuredFromNanos, endNanos);
  for (Thread writer : writers) {
    writer.join();
  }
  IO.println("{\"nextRound\": %d, \"wrongCount\": %d, \"batchMillis\": %s, \"lookupMillis\": %s}"
      .formatted(nextRound.get(), wrongCount.get(), formatMillis(writeMicros), formatMillis(lookupMicros)));
  System.exit(0);
}

String formatMillis(Histogram micros) {
  return "{\"count\": %d, \"p50\": %s, \"p90\": %s, \"p99\": %s, \"p999\": %s, \"max\": %s}".formatted(micros.getTotalCount(),
      micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(90) / 1e3, micros.getValueAtPercentile(99) / 1e3,
      micros.getValueAtPercentile(99.9) / 1e3, micros.getMaxValue() / 1e3);
}

Object[] createColumnValues() {
  var random = ThreadLocalRandom.current();
  var detail = new StringBuilder();
  while (detail.length() < 120) {
    detail.append(WORDS[random.nextInt(WORDS.length)]).append('=').append(random.nextInt(100_000)).append(' ');
  }
  return new Object[] {"FACILITY-" + random.nextInt(1000, 1800), STATUSES[random.nextInt(STATUSES.length)],
    "SCANNER-" + random.nextInt(100_000, 150_000), random.nextDouble(25, 60), random.nextDouble(-120, 20), detail.substring(0, 120)};
}

String formatParcel(long parcel) {
  return "HM" + HexFormat.of().toHexDigits(RowKeys.mixBits(parcel));
}

Map<String, Object> createRow(long round, int scan) {
  Object[] values = columnValues.get(ThreadLocalRandom.current().nextInt(columnValues.size()));
  return Map.of("parcel_id", formatParcel(round - scan * scanGap), "scanned_at", FIRST_SCAN_TIME.plusMillis(round), "facility", values[0],
      "status", values[1], "device", values[2], "latitude", values[3], "longitude", values[4], "detail", values[5]);
}

/** Writes 100 batches a second, or fewer if the server is slower. */
void runWrites(BatonClient writeClient, long rowsPerSecond, long measuredFromNanos, long endNanos) {
  var permits = new Semaphore(MAX_BATCHES_IN_FLIGHT);
  for (long dueNanos = System.nanoTime(); System.nanoTime() < endNanos; dueNanos += 10_000_000) {
    List<Map<String, Object>> rows = new ArrayList<>();
    while (rows.size() < rowsPerSecond / 100) {
      long round = nextRound.getAndIncrement();
      for (int scan = 0; scan < SCANS_PER_PARCEL; scan++) {
        rows.add(createRow(round, scan));
      }
    }
    LockSupport.parkNanos(dueNanos - System.nanoTime());
    permits.acquireUninterruptibly();
    long startNanos = dueNanos;
    writeClient.putAllAsync(TABLE, rows).whenComplete((results, failure) -> {
      boolean saved = failure == null && results.stream().allMatch(result -> result.receipt() != null);
      recordResult(writeMicros, saved, startNanos, measuredFromNanos);
      permits.release();
    });
  }
  permits.acquireUninterruptibly(MAX_BATCHES_IN_FLIGHT);
}

/** An open loop over the parcels whose scans are all from {@code firstLiveRound} to before {@code endRound}, and unknown ones. */
void runLookups(long firstLiveRound, long endRound, long lookupsPerSecond, long measuredFromNanos, long endNanos) {
  var parcels = new SplittableRandom();
  long endParcel = endRound - (SCANS_PER_PARCEL - 1) * scanGap;
  List<CompletableFuture<?>> lookups = new ArrayList<>();
  for (long dueNanos = System.nanoTime(); lookupsPerSecond > 0 && dueNanos < endNanos; dueNanos += 1_000_000_000 / lookupsPerSecond) {
    while (System.nanoTime() < dueNanos) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
    boolean known = parcels.nextInt(100) >= unknownPercent;
    long parcel = known ? endParcel - 1 - parcels.nextLong(Math.min(maxParcelCount, endParcel - firstLiveRound)) : parcels.nextLong(1L << 40, 1L << 50);
    List<Instant> expectedTimes = IntStream.range(0, known ? SCANS_PER_PARCEL : 0).mapToObj(scan -> FIRST_SCAN_TIME.plusMillis(parcel + scan * scanGap)).toList();
    long startNanos = dueNanos;
    lookups.add(lookupClient.queryAsync(TABLE, KeyRange.of(formatParcel(parcel)), ReadOptions.STRONG).handle((page, failure) -> {
      boolean correct = failure == null && page.rows().stream().map(row -> row.get("scanned_at")).toList().equals(expectedTimes);
      recordResult(lookupMicros, correct, startNanos, measuredFromNanos);
      return null;
    }));
  }
  lookups.forEach(CompletableFuture::join);
}

void recordResult(Histogram micros, boolean correct, long startNanos, long measuredFromNanos) {
  wrongCount.addAndGet(correct ? 0 : 1);
  if (startNanos >= measuredFromNanos) {
    micros.recordValue(Math.max(0, System.nanoTime() - startNanos) / 1000);
  }
}
