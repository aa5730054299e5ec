package io.batondb.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.schema.RowBlock;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkTreeTest {
  private static List<RowBlock> createParts(int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> new RowBlock(new byte[] {9, (byte) index, (byte) (index >> 8)}, 1, 2, 1))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 16, 17, 600})
  void onlyItsOwnPartHasAPathToTheRoot(int partitionCount) {
    List<RowBlock> parts = createParts(partitionCount);
    var tree = new ChunkTree(parts);
    long root = tree.getRoot();

    for (int partition = 0; partition < partitionCount; partition++) {
      RowBlock part = parts.get(partition);
      List<Long> path = tree.getPath(partition);
      assertThat(ChunkTree.containsPart(root, partition, partitionCount, part, path)).isTrue();
      assertThat(ChunkTree.containsPart(root, partition, partitionCount, RowBlock.EMPTY, path))
          .isFalse();
      int other = (partition + 1) % partitionCount;
      assertThat(ChunkTree.containsPart(root, other, partitionCount, part, path))
          .isEqualTo(partitionCount == 1);
      assertThat(ChunkTree.containsPart(root, partition, partitionCount, part, List.of()))
          .isEqualTo(partitionCount == 1);
    }
  }

  /** The value was computed from docs/formats/encoding.md, with Python's hashlib. */
  @Test
  void rootFollowsTheStoredFormat() {
    assertThat(new ChunkTree(createParts(3)).getRoot()).isEqualTo(5983415956636630414L);
  }
}
