package io.batondb.core.partition.stream;

import io.batondb.protocol.message.Batch;
import io.batondb.protocol.schema.RowBlock;
import io.netty.buffer.ByteBuf;

/** What a partition's stream says about one table that has rows in it. */
public final class TableState {
  private final long firstPosition;
  private final VersionIndex versionIndex = new VersionIndex();
  private long lastDeleteVersion;
  private TableHorizon horizon = TableHorizon.NONE;
  private long horizonPosition;
  private long reclaimPosition;
  private int rowWidth;

  TableState(long firstPosition) {
    this.firstPosition = firstPosition;
  }

  /** Returns the position of the table's first row. */
  public long getFirstPosition() {
    return firstPosition;
  }

  /** Returns the highest version of any delete, or 0. */
  public long getLastDeleteVersion() {
    return lastDeleteVersion;
  }

  public TableHorizon getHorizon() {
    return horizon;
  }

  /** Returns the position of the record that set the horizon's version. */
  public long getHorizonPosition() {
    return horizonPosition;
  }

  /**
   * Returns the position of the horizon up to which tombstones are collected, or 0 if none is
   * collected or an earlier release has saved the state since.
   */
  public long getReclaimPosition() {
    return reclaimPosition;
  }

  /** Returns a position that no row follows whose tombstone may be collected, or 0. */
  public long getLastCollectedPosition() {
    return Math.min(
        reclaimPosition > 0 ? reclaimPosition : horizonPosition,
        versionIndex.getMaxPositionBelow(horizon.reclaimVersion()));
  }

  int getRowWidth() {
    return rowWidth;
  }

  void raiseRowWidth(int width) {
    rowWidth = Math.max(rowWidth, width);
  }

  VersionIndex getVersionIndex() {
    return versionIndex;
  }

  void setReclaimPosition(long position) {
    reclaimPosition = position;
  }

  /**
   * Records the rows of {@code batch}, and returns their highest version.
   *
   * @throws IllegalStateException if one is below the horizon
   */
  long applyBatch(Batch batch, long position) {
    raiseRowWidth(batch.attributes().rowWidth());
    long minVersion = Long.MAX_VALUE;
    long maxVersion = 0;
    for (RowBlock.Reader row = batch.rows().createReader(); row.advance(); ) {
      long version = row.getVersion(batch.version());
      if (version < horizon.version()) {
        throw new IllegalStateException(
            "version=%d at position=%d is below horizon=%d of tableId=%d"
                .formatted(version, position, horizon.version(), batch.tableId()));
      }
      if (row.isDelete()) {
        lastDeleteVersion = Math.max(lastDeleteVersion, version);
      }
      minVersion = Math.min(minVersion, version);
      maxVersion = Math.max(maxVersion, version);
    }
    // With a time to live from a column, an expired put hides older rows as a delete does.
    versionIndex.addRows(minVersion, position + batch.rows().rowCount() - 1);
    return maxVersion;
  }

  /** Lowers every version and time to at most {@code timeMillis}. */
  void limitTime(long timeMillis, long position) {
    long version = timeMillis * 1000;
    lastDeleteVersion = Math.min(lastDeleteVersion, version);
    versionIndex.limitVersions(version);
    setHorizon(
        new TableHorizon(
            Math.min(horizon.version(), version),
            Math.min(horizon.reclaimVersion(), version),
            Math.min(horizon.reclaimTimeMillis(), timeMillis)),
        position);
  }

  /**
   * @throws IllegalStateException if {@code next} goes back, or reclaims above its own version
   */
  void applyHorizon(TableHorizon next, long position) {
    if (next.version() < horizon.version()
        || next.reclaimTimeMillis() < horizon.reclaimTimeMillis()
        || next.reclaimVersion() > next.version()) {
      throw new IllegalStateException(
          "%s at position=%d cannot follow %s".formatted(next, position, horizon));
    }
    if (next.reclaimVersion() > horizon.reclaimVersion()) {
      reclaimPosition = next.reclaimVersion() <= horizon.version() ? horizonPosition : position;
      versionIndex.trimBelow(next.reclaimVersion());
    }
    setHorizon(next, position);
  }

  private void setHorizon(TableHorizon next, long position) {
    if (next.version() != horizon.version()) {
      horizonPosition = position;
    }
    horizon = next;
  }

  void writeTo(ByteBuf output) {
    horizon.writeTo(
        output.writeLong(firstPosition).writeLong(lastDeleteVersion).writeLong(horizonPosition));
  }

  static TableState readFrom(ByteBuf input) {
    var table = new TableState(input.readLong());
    table.lastDeleteVersion = input.readLong();
    table.horizonPosition = input.readLong();
    table.horizon = TableHorizon.readFrom(input);
    return table;
  }
}
