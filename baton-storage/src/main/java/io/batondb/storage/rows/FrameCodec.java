package io.batondb.storage.rows;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.batondb.protocol.schema.RowKeys;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Encodes frames, of which a run consists: a payload, the length of its content, its compression,
 * and a checksum. The checksum covers the run's id and the frame's offset, so that it also fails
 * for an intact frame from another location.
 */
final class FrameCodec {
  static final int TRAILER_BYTES = Integer.BYTES + 1 + Integer.BYTES;

  private static final int ZSTD_LEVEL = 1;
  private static final LZ4Compressor LZ4_COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor LZ4_DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();
  private static final ThreadLocal<ZstdCompressCtx> ZSTD_COMPRESSOR =
      ThreadLocal.withInitial(
          () -> new ZstdCompressCtx().setLevel(ZSTD_LEVEL).setContentSize(false));
  private static final ThreadLocal<ZstdDecompressCtx> ZSTD_DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  enum Compression {
    NONE(0),
    LZ4(1),
    ZSTD(2);

    private final byte code;

    Compression(int code) {
      this.code = (byte) code;
    }
  }

  private FrameCodec() {}

  /** Returns the space that {@link #encodeFrame} needs for {@code contentBytes}. */
  static int getMaxFrameBytes(int contentBytes) {
    return contentBytes + contentBytes / 128 + 128 + TRAILER_BYTES;
  }

  /** Writes the frame for {@code source[offset, offset + length)}, and returns its length. */
  static int encodeFrame(
      byte[] source, int offset, int length, Compression compression, int salt, byte[] frame) {
    int payloadBytes =
        switch (compression) {
          case NONE -> length;
          case LZ4 -> LZ4_COMPRESSOR.compress(source, offset, length, frame, 0, frame.length);
          case ZSTD ->
              ZSTD_COMPRESSOR
                  .get()
                  .compressByteArray(frame, 0, frame.length, source, offset, length);
        };
    byte code = compression.code;
    if (payloadBytes >= length - length / 16) {
      code = Compression.NONE.code;
      payloadBytes = length;
      System.arraycopy(source, offset, frame, 0, length);
    }
    ByteBuffer output = ByteBuffer.wrap(frame).position(payloadBytes).putInt(length).put(code);
    return output.putInt(computeChecksum(frame, 0, output.position()) ^ salt).position();
  }

  /** Returns what binds a checksum to {@code frameOffset} in the run {@code runId}. */
  static int computeSalt(long runId, long frameOffset) {
    return (int) RowKeys.mixBits(runId + frameOffset);
  }

  static boolean isIntact(byte[] data, int offset, int frameBytes, int salt) {
    int checkedBytes = frameBytes - Integer.BYTES;
    return (computeChecksum(data, offset, checkedBytes) ^ salt)
        == RowFormat.getInt(data, offset + checkedBytes);
  }

  static int getContentBytes(byte[] data, int offset, int frameBytes) {
    return RowFormat.getInt(data, offset + frameBytes - TRAILER_BYTES);
  }

  /** Writes the content of an intact frame to {@code target} at {@code targetOffset}. */
  static void decodeFrame(
      byte[] data, int offset, int frameBytes, byte[] target, int targetOffset) {
    int payloadBytes = frameBytes - TRAILER_BYTES;
    int contentBytes = getContentBytes(data, offset, frameBytes);
    byte code = data[offset + payloadBytes + Integer.BYTES];
    if (code == Compression.LZ4.code) {
      LZ4_DECOMPRESSOR.decompress(data, offset, payloadBytes, target, targetOffset, contentBytes);
    } else if (code == Compression.ZSTD.code) {
      ZSTD_DECOMPRESSOR
          .get()
          .decompressByteArray(target, targetOffset, contentBytes, data, offset, payloadBytes);
    } else {
      System.arraycopy(data, offset, target, targetOffset, contentBytes);
    }
  }

  private static int computeChecksum(byte[] data, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(data, offset, length);
    return (int) checksum.getValue();
  }
}
