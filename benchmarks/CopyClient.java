import io.batondb.client.BatonClient;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;

static final String TABLE = "blobs";
static final int VALUE_BYTES = 8192;
static final int BATCH_ROW_COUNT = 256;
static final int MAX_BATCHES_IN_FLIGHT = 16;

final AtomicLong wrongCount = new AtomicLong();
BatonClient client;

/**
 * Fills a cluster with rows that do not compress, and records the latency of each of a few requests. The table is created by
 * {@code baton table create blobs --columns id:bigint,value:blob --partition-key id}. The arguments are one of:
 *
 * <pre>
 * seed tlsDirectory fill firstRow endRow
 * seed tlsDirectory probe endRow requestsPerSecond seconds
 * </pre>
 *
 * A probe alternates between writes of small rows and look-ups of filled ones, in an open loop. It prints "write|read epochMillis micros"
 * for each request, which benchmarks/copy-latency summarizes. The exit status is 1 after a failed request or a wrong row.
 */
void main(String[] arguments) throws InterruptedException {
  client = BatonClient.builder().seeds(arguments[0]).tlsDirectory(Path.of(arguments[1])).build();
  long[] numbers = Arrays.stream(arguments, 3, arguments.length).mapToLong(Long::parseLong).toArray();
  if (arguments[2].equals("fill")) {
    fillRows(numbers[0], numbers[1]);
  } else {
    runProbe(numbers[0], numbers[1], numbers[2]);
  }
  System.err.println("wrongCount=" + wrongCount);
  System.exit(wrongCount.get() == 0 ? 0 : 1);
}

byte[] createValue(long id, int byteCount) {
  byte[] value = new byte[byteCount];
  new SplittableRandom(id).nextBytes(value);
  return value;
}

void fillRows(long firstRow, long endRow) throws InterruptedException {
  var permits = new Semaphore(MAX_BATCHES_IN_FLIGHT);
  for (long first = firstRow; first < endRow; first += BATCH_ROW_COUNT) {
    List<Map<String, Object>> rows = LongStream.range(first, Math.min(first + BATCH_ROW_COUNT, endRow))
        .mapToObj(id -> Map.<String, Object>of("id", id, "value", createValue(id, VALUE_BYTES))).toList();
    permits.acquire();
    client.putAllAsync(TABLE, rows).whenComplete((results, failure) -> {
      wrongCount.addAndGet(failure == null && results.stream().allMatch(result -> result.receipt() != null) ? 0 : 1);
      permits.release();
    });
  }
  permits.acquire(MAX_BATCHES_IN_FLIGHT);
}

void runProbe(long endRow, long requestsPerSecond, long seconds) throws InterruptedException {
  var output = new PrintWriter(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
  var random = new SplittableRandom();
  var completions = new Semaphore(0);
  int requestCount = Math.toIntExact(requestsPerSecond * seconds);
  long startMillis = System.currentTimeMillis();
  long startNanos = System.nanoTime();
  for (int index = 0; index < requestCount; index++) {
    long dueNanos = startNanos + index * 1_000_000_000L / requestsPerSecond;
    while (System.nanoTime() < dueNanos) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
    String kind = index % 2 == 0 ? "write" : "read";
    long id = random.nextLong(endRow);
    CompletableFuture<Boolean> result = kind.equals("write")
        ? client.putAsync(TABLE, Map.of("id", -1 - id, "value", createValue(id, 200))).thenApply(_ -> true)
        : client.queryAsync(TABLE, KeyRange.of(id), ReadOptions.STRONG)
            .thenApply(page -> page.rows().size() == 1 && Arrays.equals((byte[]) page.rows().getFirst().get("value"), createValue(id, VALUE_BYTES)));
    result.whenComplete((correct, failure) -> {
      wrongCount.addAndGet(failure == null && correct ? 0 : 1);
      output.println(kind + " " + (startMillis + (dueNanos - startNanos) / 1_000_000) + " " + (System.nanoTime() - dueNanos) / 1000);
      completions.release();
    });
  }
  completions.acquire(requestCount);
  output.flush();
}
