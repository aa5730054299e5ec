package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.TableSchema;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The rows of the {@link ScaleModel}: scans of about 200 bytes with the columns of {@code baton
 * bench}. In each round, each replica gets one scan of each of 8 parcels. A parcel's 8 scans span
 * 70% of the time to live.
 */
final class ScaleWorkload {
  static final int TABLE_ID = 1;
  static final int SCANS_PER_PARCEL = 8;

  private static final long BASE_MICROS = 1_800_000_000_000_000L;
  private static final int PREFIX_BYTES = 20;
  private static final int DETAIL_LENGTH = 120;
  private static final List<String> STATUSES =
      List.of(
          "PICKED_UP",
          "IN_TRANSIT",
          "ARRIVED_AT_HUB",
          "DEPARTED_HUB",
          "OUT_FOR_DELIVERY",
          "DELIVERED");
  private static final List<String> WORDS =
      List.of(
          "conveyor sorter chute trailer dock pallet cage route weight label damaged rescanned customs signature driver inbound"
              .split(" "));
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(
              new Column("parcel_id", ColumnType.TEXT),
              new Column("scanned_at", ColumnType.TIMESTAMP),
              new Column("facility", ColumnType.TEXT),
              new Column("status", ColumnType.TEXT),
              new Column("device", ColumnType.TEXT),
              new Column("latitude", ColumnType.DOUBLE),
              new Column("longitude", ColumnType.DOUBLE),
              new Column("detail", ColumnType.TEXT)),
          "parcel_id",
          List.of("scanned_at"));

  private final SplittableRandom random = new SplittableRandom();
  private final int replicaCount;
  private final long roundsPerTtl;
  private final double microsPerRound;
  private final ExpiryRule rule;
  private final List<byte[]> values;

  /** Without {@code expiring}, the time to live only spaces a parcel's scans. */
  ScaleWorkload(int replicaCount, long rowsPerTtl, long rowsPerSecond, boolean expiring) {
    this.replicaCount = replicaCount;
    roundsPerTtl = rowsPerTtl / getRowsPerRound();
    microsPerRound = 1e6 * getRowsPerRound() / rowsPerSecond;
    var codec =
        new RowCodec(
            SCHEMA.withTtl(Duration.ofMillis((long) (roundsPerTtl * microsPerRound / 1000))));
    rule = expiring ? codec.findExpiryRule() : null;
    values = Stream.generate(() -> codec.encodeValue(createColumns())).limit(1 << 16).toList();
  }

  private Object[] createColumns() {
    var detail = new StringBuilder();
    while (detail.length() < DETAIL_LENGTH) {
      detail
          .append(WORDS.get(random.nextInt(WORDS.size())))
          .append('=')
          .append(random.nextInt(100_000))
          .append(' ');
    }
    return new Object[] {
      "",
      Instant.EPOCH,
      "FACILITY-" + random.nextInt(1000, 1800),
      STATUSES.get(random.nextInt(STATUSES.size())),
      "SCANNER-" + random.nextInt(100_000, 150_000),
      random.nextDouble(25, 60),
      random.nextDouble(-120, 20),
      detail.substring(0, DETAIL_LENGTH)
    };
  }

  long getRowsPerRound() {
    return (long) replicaCount * SCANS_PER_PARCEL;
  }

  long getRoundsPerTtl() {
    return roundsPerTtl;
  }

  long getElapsedMicros(long round) {
    return (long) (round * microsPerRound);
  }

  Retention getRetention(long round) {
    return new Retention(rule, rule == null ? 0 : BASE_MICROS + getElapsedMicros(round), 0);
  }

  private long getScanGap() {
    return roundsPerTtl / 10;
  }

  private byte[] createKey(int replica, long parcel, int length) {
    byte[] key = new byte[length];
    ByteBuffer output =
        ByteBuffer.wrap(key)
            .putShort((short) (PREFIX_BYTES - Short.BYTES))
            .put((byte) 'H')
            .put((byte) 'M');
    for (long bits = RowKeys.mixBits(parcel * replicaCount + replica);
        output.position() < PREFIX_BYTES;
        bits >>>= 4) {
      output.put((byte) Character.forDigit((int) bits & 15, 16));
    }
    return key;
  }

  RowBatch createBatch(int replica, long round) {
    long timeMicros = BASE_MICROS + getElapsedMicros(round);
    var rows = new RowBlock.Builder();
    for (int scan = 0; scan < SCANS_PER_PARCEL; scan++) {
      byte[] key = createKey(replica, round - scan * getScanGap(), PREFIX_BYTES + Long.BYTES);
      RowFormat.putLong(key, PREFIX_BYTES, (timeMicros + random.nextInt(1000)) ^ Long.MIN_VALUE);
      rows.add(key, values.get(random.nextInt(values.size())), RowBlock.NO_VERSION);
    }
    return new RowBatch(TABLE_ID, round * SCANS_PER_PARCEL + 1, timeMicros, rows.build());
  }

  /** Returns a parcel that has all of its scans before {@code round}, none of them expired. */
  byte[] chooseKnownParcel(int replica, long round) {
    long first = rule == null ? 0 : Math.max(0, round - roundsPerTtl * 99 / 100);
    return createKey(
        replica,
        random.nextLong(first, round - (SCANS_PER_PARCEL - 1) * getScanGap()),
        PREFIX_BYTES);
  }

  byte[] chooseUnknownParcel(int replica) {
    return createKey(replica, random.nextLong(1L << 40, 1L << 50), PREFIX_BYTES);
  }
}
