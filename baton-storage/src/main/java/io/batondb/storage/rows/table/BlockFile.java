package io.batondb.storage.rows.table;

import io.batondb.storage.files.FullDiskRetry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/** A new file of blocks, each followed by its compression type and a checksum, and a footer. */
final class BlockFile implements AutoCloseable {
  private static final int FORMAT_VERSION = 5;
  private static final long MAGIC_NUMBER = 0x88e241b785f4cff7L;
  private static final int CHECKSUM_TYPE_XXHASH64 = 3;

  private static final int FOOTER_VERSION_OFFSET = 41;
  private static final int COMPRESSION_NONE = 0;
  private static final int COMPRESSION_LZ4 = 4;
  private static final int WRITE_BYTES = 256 << 10;

  /** One sync of a whole file would delay the syncs of the write-ahead log that queue behind it. */
  private static final int SYNC_BYTES = 1 << 20;

  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();

  /** The portable build of RocksDB computes CRC32C without the processor's instruction for it. */
  private static final XXHash64 CHECKSUM = XXHashFactory.fastestInstance().hash64();

  private final String pathName;
  private final FullDiskRetry retry;
  private final FileChannel channel;

  private final ByteSink unwritten = new ByteSink();
  private long writtenBytes;
  private long syncedBytes;

  /** The location of a block, without its trailer. */
  record Handle(long offset, int length) {
    ByteSink encode() {
      return new ByteSink().appendVarint(offset).appendVarint(length);
    }
  }

  BlockFile(Path path, FullDiskRetry retry) throws IOException {
    pathName = path.toString();
    this.retry = retry;
    channel =
        retry.runOperation(
            pathName,
            () -> FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE));
  }

  long getLength() {
    return writtenBytes + unwritten.getLength();
  }

  Handle writeBlock(ByteSink block) throws IOException {
    int start = unwritten.getLength();
    unwritten.appendBytes(block);
    return finishBlock(start, COMPRESSION_NONE);
  }

  /** Like {@link #writeBlock}, with compression if that saves an eighth. */
  Handle writeCompressedBlock(ByteSink block) throws IOException {

    int start = unwritten.getLength();
    int maxLength = COMPRESSOR.maxCompressedLength(block.getLength());
    unwritten.appendVarint(block.getLength()).reserveBytes(maxLength);
    int length =
        COMPRESSOR.compress(
            block.getData(),
            0,
            block.getLength(),
            unwritten.getData(),
            unwritten.getLength(),
            maxLength);
    if (length > block.getLength() - block.getLength() / 8) {
      unwritten.setLength(start);
      return writeBlock(block);
    }
    unwritten.setLength(unwritten.getLength() + length);
    return finishBlock(start, COMPRESSION_LZ4);
  }

  private Handle finishBlock(int start, int compressionType) throws IOException {
    var handle = new Handle(writtenBytes + start, unwritten.getLength() - start);
    unwritten.appendByte(compressionType);
    unwritten.appendInt(
        (int) CHECKSUM.hash(unwritten.getData(), start, unwritten.getLength() - start, 0));
    if (unwritten.getLength() >= WRITE_BYTES) {
      writeBuffer();
    }
    return handle;
  }

  /** Ends the file, and makes its content durable. */
  void writeFooter(Handle metaIndex, Handle index) throws IOException {
    ByteSink footer =
        new ByteSink()
            .appendByte(CHECKSUM_TYPE_XXHASH64)
            .appendBytes(metaIndex.encode())
            .appendBytes(index.encode());
    while (footer.getLength() < FOOTER_VERSION_OFFSET) {
      footer.appendByte(0);
    }
    unwritten.appendBytes(footer.appendInt(FORMAT_VERSION).appendLong(MAGIC_NUMBER));
    writeBuffer();
    channel.force(false);
  }

  private void writeBuffer() throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(unwritten.getData(), 0, unwritten.getLength());
    while (buffer.hasRemaining()) {
      writtenBytes += retry.runOperation(pathName, () -> channel.write(buffer));
    }
    if (writtenBytes - syncedBytes >= SYNC_BYTES) {
      channel.force(false);
      syncedBytes = writtenBytes;
    }
    unwritten.setLength(0);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
