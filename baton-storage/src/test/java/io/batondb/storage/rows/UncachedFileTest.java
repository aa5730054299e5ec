package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads and writes real files without the page cache, at any alignment. */
final class UncachedFileTest {
  private static final String NAME = "1.run";

  @TempDir Path path;
  private final SplittableRandom random = new SplittableRandom(1);

  private byte[] createBytes(int byteCount) {
    byte[] data = new byte[byteCount];
    random.nextBytes(data);
    return data;
  }

  private static void writeBytes(RunDirectory.OpenFile file, byte[] data, int start, int end)
      throws IOException {
    for (var source = ByteBuffer.wrap(data, start, end - start); source.hasRemaining(); ) {
      int position = source.position();
      assertThat(file.writeUncached(source, position)).isEqualTo(source.position() - position);
    }
  }

  private static void assertRange(RunDirectory.OpenFile file, byte[] data, int offset, int length)
      throws IOException {
    var target = ByteBuffer.allocate(length);
    file.readUncached(target, offset);
    assertThat(Arrays.copyOf(target.array(), target.position()))
        .as("length=%d at offset=%d", length, offset)
        .isEqualTo(Arrays.copyOfRange(data, offset, Math.min(offset + length, data.length)));
  }

  @Test
  void alignedAndUnalignedWritesGiveTheExactFile() throws IOException {
    byte[] data = createBytes(1_300_001);
    try (var directory = new LocalRunDirectory(path);
        RunDirectory.OpenFile file = directory.createFile(NAME)) {
      int[] offsets = {0, 4096, 600_000, 600_100, 786_432, data.length};
      for (int index = 1; index < offsets.length; index++) {
        writeBytes(file, data, offsets[index - 1], offsets[index]);
        assertRange(file, Arrays.copyOf(data, offsets[index]), 0, data.length);
      }
    }
    assertThat(path.resolve(NAME)).hasBinaryContent(data);
  }

  @Test
  void readOfAnyRangeStopsOnlyAtTheEndOfTheFile() throws IOException {
    byte[] data = createBytes(700_003);
    Files.write(path.resolve(NAME), data);
    try (var directory = new LocalRunDirectory(path);
        RunDirectory.OpenFile file = directory.openFile(NAME)) {
      assertRange(file, data, data.length, 10);
      assertRange(file, data, 4095, 256 << 10);
      for (int count = 0; count < 100; count++) {
        assertRange(file, data, random.nextInt(data.length), random.nextInt(600_000));
      }
    }
  }

  @Test
  void rangeBeyondTheEndIsNotCachedAndDoesNotExtendTheFile() throws IOException {
    byte[] data = createBytes(10_000);
    try (var directory = new LocalRunDirectory(path);
        RunDirectory.OpenFile file = directory.createFile(NAME)) {
      file.write(ByteBuffer.wrap(data), 0);

      assertThat(file.isCached(5, data.length - 5)).isTrue();
      assertThat(file.isCached(5, data.length)).isFalse();
    }
    assertThat(path.resolve(NAME)).hasBinaryContent(data);
  }

  @Test
  void fileThatCannotBeOpenedAgainIsUsedThroughItsDescriptor() throws IOException {
    byte[] data = createBytes(300_000);
    try (var directory = new LocalRunDirectory(path);
        RunDirectory.OpenFile file = directory.createFile(NAME)) {
      directory.deleteFile(NAME);
      writeBytes(file, data, 0, data.length);
      assertRange(file, data, 5, data.length);
    }
  }
}
