package io.batondb.protocol.message;

import io.batondb.protocol.schema.RowBlock;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;

/**
 * A binary hash tree whose leaves are the parts of a load's chunk, in the order of the partitions.
 * A partition gets only its part, and checks it against the root with the hashes of a path. It is
 * part of the stored format; see {@code docs/formats/encoding.md}.
 */
public final class ChunkTree {
  private static final byte LEAF_PREFIX = 0;
  private static final byte NODE_PREFIX = 1;

  /** The root has index 1, and the children of index i are 2i and 2i + 1. */
  private final long[] nodes;

  /** {@code parts} has the rows of each partition. */
  public ChunkTree(List<RowBlock> parts) {
    int leafCount = 1 << computePathLength(parts.size());
    nodes = new long[2 * leafCount];
    MessageDigest digest = createDigest();
    for (int partition = 0; partition < parts.size(); partition++) {
      nodes[leafCount + partition] = hashLeaf(digest, parts.get(partition));
    }
    for (int index = leafCount - 1; index > 0; index--) {
      nodes[index] = hashChildren(digest, nodes[2 * index], nodes[2 * index + 1]);
    }
  }

  /** Returns a hash of all parts, which is not 0. */
  public long getRoot() {
    return nodes[1];
  }

  /** Returns the siblings of the nodes from the leaf of {@code partition} up to the root. */
  public List<Long> getPath(int partition) {
    var path = new ArrayList<Long>();
    for (int index = nodes.length / 2 + partition; index > 1; index /= 2) {
      path.add(nodes[index ^ 1]);
    }
    return path;
  }

  /** Returns whether {@code rows} are the part of {@code partition} in the tree of {@code root}. */
  public static boolean containsPart(
      long root, int partition, int partitionCount, RowBlock rows, List<Long> path) {
    if (path.size() != computePathLength(partitionCount)) {
      return false;
    }
    MessageDigest digest = createDigest();
    long hash = hashLeaf(digest, rows);
    for (int level = 0; level < path.size(); level++) {
      hash =
          (partition >> level & 1) == 0
              ? hashChildren(digest, hash, path.get(level))
              : hashChildren(digest, path.get(level), hash);
    }
    return hash == root;
  }

  private static int computePathLength(int partitionCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(partitionCount - 1);
  }

  private static long hashLeaf(MessageDigest digest, RowBlock rows) {
    digest.update(LEAF_PREFIX);
    digest.update(rows.data(), rows.offset(), rows.length());
    return finishHash(digest);
  }

  private static long hashChildren(MessageDigest digest, long left, long right) {
    digest.update(
        ByteBuffer.allocate(1 + 2 * Long.BYTES)
            .put(NODE_PREFIX)
            .putLong(left)
            .putLong(right)
            .array());
    return finishHash(digest);
  }

  private static long finishHash(MessageDigest digest) {
    long hash = ByteBuffer.wrap(digest.digest()).getLong();
    return hash == 0 ? 1 : hash;
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the JVM lacks SHA-256", exception);
    }
  }
}
