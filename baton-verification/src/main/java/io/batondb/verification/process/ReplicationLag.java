package io.batondb.verification.process;

import io.batondb.cli.local.Site;
import io.batondb.client.BatonClient;
import io.batondb.client.WriteResult;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Builds real replication lag: it caps the link between the clusters, and writes more
 * incompressible rows than the link can carry in minutes. Heartbeats and the role store's traffic
 * still pass, so a switchover stays in its catch-up or its drain until {@link #release}.
 */
public record ReplicationLag(ProcessDeployment deployment) {
  private static final String TABLE = "backlog";
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(new Column("id", ColumnType.BIGINT), new Column("data", ColumnType.BLOB)),
          "id",
          List.of());
  private static final int ROW_COUNT = 1500;
  private static final int ROW_BYTES = 16 << 10;

  /** At this rate the rows take over three minutes. */
  private static final long CAPPED_BITS_PER_SECOND = 1_000_000;

  /** At this rate the rows take five seconds. */
  private static final long RELEASED_BITS_PER_SECOND = 40_000_000;

  /** Returns once the Standby lags by {@code minLag}. {@code active} is the Active's site. */
  public PairStatus build(Site active, Duration minLag) throws IOException, InterruptedException {
    BatonClient client = deployment.createClient(deployment.getProcesses().getClientConfig(active));
    client.createTable(TABLE, SCHEMA);
    setBandwidth(CAPPED_BITS_PER_SECOND);
    putRows(client);
    client.close();
    return deployment.waitForStatus(
        "the lag had reached " + minLag,
        status -> status.lagMillis() != null && status.lagMillis() >= minLag.toMillis());
  }

  /** Writes the same 24 MB of rows {@code repeatCount} times, which grows only the log. */
  public void fillLog(Site active, int repeatCount) {
    try (BatonClient client =
        deployment.createClient(deployment.getProcesses().getClientConfig(active))) {
      client.createTable(TABLE, SCHEMA);
      for (int count = 0; count < repeatCount; count++) {
        putRows(client);
      }
    }
  }

  private static void putRows(BatonClient client) {
    client
        .putAll(TABLE, LongStream.range(0, ROW_COUNT).mapToObj(ReplicationLag::createRow).toList())
        .forEach(WriteResult::getReceiptOrThrow);
  }

  /** Raises the cap, so that the Standby catches up within seconds. */
  public void release() throws IOException, InterruptedException {
    setBandwidth(RELEASED_BITS_PER_SECOND);
  }

  private void setBandwidth(long bitsPerSecond) throws IOException, InterruptedException {
    new Faults(deployment)
        .setLink(Site.EAST, Site.WEST, link -> link.withBitsPerSecond(bitsPerSecond));
  }

  private static Map<String, Object> createRow(long id) {
    var data = new byte[ROW_BYTES];
    new SplittableRandom(id).nextBytes(data);
    return Map.of("id", id, "data", data);
  }
}
