package io.batondb.format;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one CSV or JSON Lines input in bounded memory. Not thread-safe. The caller
 * closes the stream.
 *
 * <p>A {@link BatonException} from this class means that the rest of the input cannot be read. One
 * from {@link InputRecord#encodeTo} concerns only that record.
 */
public final class RowReader {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int GZIP_MAGIC = 0x1f8b;

  private final String sourceName;
  private final RecordSplitter splitter;

  /**
   * Starts to read {@code input}.
   *
   * @param sourceName names the input in error messages
   */
  public RowReader(InputStream input, String sourceName, RowCodec codec, ReadOptions options) {
    this.sourceName = sourceName;
    try {
      splitter =
          createSplitter(new BufferedInputStream(input, BUFFER_BYTES), sourceName, codec, options);
    } catch (IOException error) {
      throw createReadError(sourceName, error);
    }
  }

  /** Returns {@code input}, decompressed if it is gzip. Closing the result closes {@code input}. */
  public static InputStream decompress(InputStream input) throws IOException {
    var buffered = new BufferedInputStream(input);
    return peekMagic(buffered) == GZIP_MAGIC
        ? new StrictGzipInputStream(buffered, BUFFER_BYTES)
        : buffered;
  }

  private static int peekMagic(BufferedInputStream input) throws IOException {
    input.mark(2);
    int magic = input.read() << 8 | input.read();
    input.reset();
    return magic;
  }

  private static RecordSplitter createSplitter(
      BufferedInputStream input, String sourceName, RowCodec codec, ReadOptions options)
      throws IOException {
    input.mark(ForeignFormats.PREFIX_BYTES);
    String problem =
        ForeignFormats.findProblem(
            new String(input.readNBytes(ForeignFormats.PREFIX_BYTES), StandardCharsets.ISO_8859_1));
    input.reset();
    if (problem != null) {
      throw BatonException.invalid("%s is %s", sourceName, problem);
    }
    Charset charset =
        switch (peekMagic(input)) {
          case 0xfffe, 0xfeff -> StandardCharsets.UTF_16;
          case 0xefbb -> StandardCharsets.UTF_8;
          default -> options.charset();
        };
    CharsetDecoder decoder =
        charset
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE)
            .replaceWith(String.valueOf(Origin.UNDECODABLE));
    var origin = new Origin(sourceName, charset, codec);
    var lines = new LineReader(new InputStreamReader(input, decoder), origin);
    lines.skipCharacter('\ufeff');
    String line = lines.peekLine();
    while (line != null
        && (line.isBlank() || lines.getLineNumber() <= options.skippedLineCount())) {
      lines.readLine();
      line = lines.peekLine();
    }
    boolean startsWithBracket =
        line != null
            && "{[".indexOf(line.strip().charAt(0)) >= 0
            && options.layout().columnNames().isEmpty();
    var valueText = new ValueText(options.values().forDialect(options.layout().dialect()));
    return options.format() == TextFormat.JSONL || (options.format() == null && startsWithBracket)
        ? new JsonLinesSplitter(lines, origin, options, valueText)
        : new CsvSplitter(lines, origin, options, valueText);
  }

  /** Returns the next record that is not blank, or null at the end. */
  public @Nullable InputRecord readRecord() {
    try {
      return splitter.readRecord();
    } catch (IOException error) {
      throw createReadError(sourceName, error);
    }
  }

  /** Returns how the records so far may differ from what their writer meant, or null. */
  public @Nullable String findWarning() {
    String warning = splitter.findWarning();
    return warning == null ? null : sourceName + ":" + warning;
  }

  /**
   * Encodes all remaining records, and throws at the first bad one.
   *
   * @throws BatonException TOO_LARGE if the rows encode to more than {@code maxBytes}
   */
  public RowBlock readRows(int maxBytes) {
    return readRows(maxBytes, _ -> {});
  }

  /** Like {@link #readRows(int)}. {@code onGrowth} gets the size after each row, and may throw. */
  public RowBlock readRows(int maxBytes, IntConsumer onGrowth) {
    var rows = new RowBlock.Builder();
    for (InputRecord record = readRecord(); record != null; record = readRecord()) {
      record.encodeTo(rows);
      if (rows.getByteCount() > maxBytes) {
        throw new BatonException(
            ErrorCode.TOO_LARGE,
            "%s:%d: the rows up to here encode to more than %d bytes"
                .formatted(sourceName, record.getLineNumber(), maxBytes));
      }
      onGrowth.accept(rows.getByteCount());
    }
    return rows.build();
  }

  /** Returns the error for an input that cannot be opened or read. */
  public static BatonException createReadError(String sourceName, IOException cause) {
    return BatonException.invalid("cannot read %s: %s", sourceName, cause);
  }
}
