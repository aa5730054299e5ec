package io.batondb.format;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Fails if anything but a valid member follows a gzip member. The JDK reports the end of the input
 * there, and so drops every row behind a damaged or truncated member header.
 */
final class StrictGzipInputStream extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final Source source;

  StrictGzipInputStream(InputStream compressed, int bufferBytes) throws IOException {
    this(new Source(compressed), bufferBytes);
  }

  private StrictGzipInputStream(Source source, int bufferBytes) throws IOException {
    super(source, bufferBytes);
    this.source = source;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    source.byteCount = 0;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = super.read(target, offset, length);
    if (count < 0 && inf.getRemaining() + source.byteCount > TRAILER_BYTES) {
      throw new ZipException(
          "damaged or foreign data follows a gzip member; check the file with 'gzip -t', and copy or compress it again");
    }
    return count;
  }

  private static final class Source extends FilterInputStream {
    /** The bytes that were read after the inflater's last input. */
    private long byteCount;

    Source(InputStream compressed) {
      super(compressed);
    }

    @Override
    public int read() throws IOException {
      int value = in.read();
      byteCount += value < 0 ? 0 : 1;
      return value;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int count = in.read(target, offset, length);
      byteCount += Math.max(count, 0);
      return count;
    }
  }
}
