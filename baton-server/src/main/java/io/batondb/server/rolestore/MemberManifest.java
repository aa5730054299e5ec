package io.batondb.server.rolestore;

import io.batondb.protocol.BatonException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * What a member has acknowledged, and which snapshot its database starts from. ZooKeeper's own
 * files cannot show that the end of a log is missing. See docs/formats/metadata.md.
 *
 * @param acceptedEpoch the member follows no leader of an earlier epoch
 * @param currentEpoch the epoch of the last leader that the member has synchronized with
 * @param lastZxid the last transaction that the member may have acknowledged
 */
record MemberManifest(long acceptedEpoch, long currentEpoch, long snapshotZxid, long lastZxid) {
  static final String FILE_NAME = "manifest";

  /** ZooKeeper ignores the vote of a member with this zxid, and sends it a snapshot. */
  static final long NO_ZXID = -1;

  static final MemberManifest EMPTY = new MemberManifest(0, 0, NO_ZXID, NO_ZXID);

  private static final int FORMAT_VERSION = 1;
  private static final int CHECKSUM_OFFSET = Integer.BYTES + 4 * Long.BYTES;
  private static final int FILE_BYTES = CHECKSUM_OFFSET + Integer.BYTES;

  boolean hasDatabase() {
    return snapshotZxid != NO_ZXID;
  }

  MemberManifest withEpochs(long accepted, long current) {
    return new MemberManifest(accepted, current, snapshotZxid, lastZxid);
  }

  MemberManifest withZxids(long snapshot, long last) {
    return new MemberManifest(acceptedEpoch, currentEpoch, snapshot, last);
  }

  /**
   * Reads the manifest in {@code directory}.
   *
   * @throws IOException if it is missing or damaged
   * @throws BatonException if it is intact and has another format version
   */
  static MemberManifest readFile(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    ByteBuffer buffer;
    try (InputStream input = Files.newInputStream(file)) {
      buffer = ByteBuffer.wrap(input.readNBytes(FILE_BYTES));
    }
    if (buffer.limit() < FILE_BYTES || buffer.getInt(CHECKSUM_OFFSET) != computeChecksum(buffer)) {
      throw new IOException("file=%s has a wrong checksum".formatted(file));
    }
    int version = buffer.getInt();
    if (version != FORMAT_VERSION) {
      throw BatonException.invalid(
          "file=%s has formatVersion=%d, but this release reads formatVersion=%d",
          file, version, FORMAT_VERSION);
    }
    return new MemberManifest(
        buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  /**
   * Overwrites one sector, and syncs it. It uses no channel, because ZooKeeper interrupts threads
   * that store an epoch.
   */
  void writeFile(Path directory) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(FILE_BYTES).putInt(FORMAT_VERSION);
    buffer.putLong(acceptedEpoch).putLong(currentEpoch).putLong(snapshotZxid).putLong(lastZxid);
    buffer.putInt(computeChecksum(buffer));
    try (var file = new RandomAccessFile(directory.resolve(FILE_NAME).toFile(), "rw")) {
      file.write(buffer.array());
      file.getFD().sync();
    }
  }

  private static int computeChecksum(ByteBuffer buffer) {
    var checksum = new CRC32C();
    checksum.update(buffer.slice(0, CHECKSUM_OFFSET));
    return (int) checksum.getValue();
  }
}
