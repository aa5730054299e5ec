import io.batondb.client.BatonClient;
import io.batondb.client.ReadOptions;

static final String TABLE = "outage";
static final int VALUE_BYTES = 200;
static final int MAX_PENDING_COUNT = 50_000;
static final long MIN_GAP_MILLIS = 3000;

final BitSet acknowledgedIds = new BitSet();
final Map<Integer, Long> lastMillisByPartition = new HashMap<>();
int failedCount;

/**
 * Writes in an open loop while the servers lose their power, and then reads every acknowledged row. The table is created by
 * {@code baton table create outage --columns id:bigint,value:blob --partition-key id}. The arguments are
 * {@code seeds tlsDirectory rowsPerSecond seconds}, with commas between the seeds.
 *
 * <p>It prints "gap partition startEpochMillis endEpochMillis" whenever a partition acknowledges a write after 3 s without one.
 * The exit status is 1 after a failed or lost write, or a loss report.
 */
void main(String[] arguments) throws InterruptedException {
  BatonClient client = BatonClient.builder().seeds(arguments[0].split(",")).tlsDirectory(Path.of(arguments[1]))
      .timeout(Duration.ofMinutes(1)).build();
  long intervalNanos = 1_000_000_000L / Long.parseLong(arguments[2]);
  long startNanos = System.nanoTime();
  long endNanos = startNanos + Duration.ofSeconds(Long.parseLong(arguments[3])).toNanos();
  var permits = new Semaphore(MAX_PENDING_COUNT);
  for (int id = 0; startNanos + id * intervalNanos < endNanos; id++) {
    LockSupport.parkNanos(startNanos + id * intervalNanos - System.nanoTime());
    int rowId = id;
    if (permits.tryAcquire()) {
      client.putAsync(TABLE, Map.of("id", (long) id, "value", createValue(id))).whenComplete((receipt, _) -> {
        recordOutcome(rowId, receipt == null ? -1 : receipt.partition());
        permits.release();
      });
    }
  }
  permits.acquire(MAX_PENDING_COUNT);

  int acknowledgedCount = acknowledgedIds.cardinality();
  client.scanAll(TABLE, ReadOptions.STRONG)
      .filter(row -> Arrays.equals((byte[]) row.get("value"), createValue((Long) row.get("id"))))
      .forEach(row -> acknowledgedIds.clear(Math.toIntExact((Long) row.get("id"))));
  int lostCount = acknowledgedIds.cardinality();
  int reportCount = client.getLossReports().size();
  System.out.printf("acknowledgedCount=%d failedCount=%d lostCount=%d reportCount=%d%n", acknowledgedCount, failedCount, lostCount, reportCount);
  System.exit(failedCount + lostCount + reportCount == 0 ? 0 : 1);
}

byte[] createValue(long id) {
  byte[] value = new byte[VALUE_BYTES];
  new SplittableRandom(id).nextBytes(value);
  return value;
}

/** {@code partition} is -1 for a write that has failed. */
synchronized void recordOutcome(int id, int partition) {
  if (partition < 0) {
    failedCount++;
    return;
  }
  acknowledgedIds.set(id);
  long nowMillis = System.currentTimeMillis();
  Long lastMillis = lastMillisByPartition.put(partition, nowMillis);
  if (lastMillis != null && nowMillis - lastMillis > MIN_GAP_MILLIS) {
    System.out.printf("gap %d %d %d%n", partition, lastMillis, nowMillis);
  }
}
