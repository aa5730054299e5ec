package io.batondb.producer.load;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.ChunkTree;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowKeys;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of one chunk, split by partition. Immutable, so any thread may create it.
 *
 * @param blocks the rows of each partition, in their original order
 * @param checksum a non-zero checksum of all rows
 */
public record LoadChunk(
    List<RowBlock> blocks, ChunkTree tree, long checksum, int rowCount, int byteCount) {
  /** Returns the hash with which {@code load} stores this chunk. */
  public long getContentHash(LoadRecord load) {
    return load.hashVersion() == LoadRecord.TREE_HASH_VERSION ? tree.getRoot() : checksum;
  }

  /**
   * Splits {@code rows}, which have no versions of their own.
   *
   * @throws BatonException TOO_LARGE if they exceed {@link Limits#MAX_REQUEST_BYTES}
   */
  public static LoadChunk split(RowBlock rows, int partitionCount) {
    if (rows.length() > Limits.MAX_REQUEST_BYTES) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "the chunk's rows have %d bytes; the limit is %d"
              .formatted(rows.length(), Limits.MAX_REQUEST_BYTES));
    }
    int[] partitions = new int[rows.rowCount()];
    int[] lengths = new int[rows.rowCount()];
    int[] byteCounts = new int[partitionCount];
    int[] rowCounts = new int[partitionCount];
    RowBlock.Reader reader = rows.createReader();
    for (int row = 0, start = rows.offset(); reader.advance(); start += lengths[row++]) {
      partitions[row] = RowKeys.getPartition(rows.data(), reader.getKeyOffset(), partitionCount);
      lengths[row] = reader.getValueOffset() + reader.getValueLength() - start;
      byteCounts[partitions[row]] += lengths[row];
      rowCounts[partitions[row]]++;
    }
    byte[] data = new byte[rows.length()];
    int[] offsets = new int[partitionCount];
    List<RowBlock> blocks = new ArrayList<>(partitionCount);
    for (int partition = 0, offset = 0;
        partition < partitionCount;
        offset += byteCounts[partition++]) {
      offsets[partition] = offset;
      blocks.add(new RowBlock(data, offset, byteCounts[partition], rowCounts[partition]));
    }
    for (int row = 0, start = rows.offset(); row < lengths.length; start += lengths[row++]) {
      System.arraycopy(rows.data(), start, data, offsets[partitions[row]], lengths[row]);
      offsets[partitions[row]] += lengths[row];
    }
    return new LoadChunk(
        List.copyOf(blocks),
        new ChunkTree(blocks),
        rows.computeHash(),
        rows.rowCount(),
        rows.length());
  }
}
