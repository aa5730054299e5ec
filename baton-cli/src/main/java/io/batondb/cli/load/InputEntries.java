package io.batondb.cli.load;

import io.batondb.format.ForeignFormats;
import io.batondb.format.RowReader;
import io.batondb.protocol.BatonException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.archivers.ArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream;
import org.apache.commons.compress.compressors.snappy.FramedSnappyCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZUtils;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The decompressed contents of one input file: itself, or each file in it if it is a zip or tar
 * archive. Not thread-safe.
 */
final class InputEntries implements Closeable {
  /** Each file allocates it, and the larger reads of a {@link RowReader} bypass it. */
  private static final int BUFFER_BYTES = 1 << 13;

  /** A tar header, which is the longest signature. */
  private static final int SIGNATURE_BYTES = 512;

  private static final int MAX_DECOMPRESSOR_KIBIBYTES = 256 << 10;

  /** The library's own detection would also take some text for raw deflate or LZMA. */
  private static final Map<String, BiPredicate<byte[], Integer>> SIGNATURES_BY_COMPRESSION =
      Map.of(
          CompressorStreamFactory.BZIP2, BZip2CompressorInputStream::matches,
          CompressorStreamFactory.XZ, XZUtils::matches,
          CompressorStreamFactory.ZSTANDARD, ZstdUtils::matches,
          CompressorStreamFactory.LZ4_FRAMED, FramedLZ4CompressorInputStream::matches,
          CompressorStreamFactory.SNAPPY_FRAMED, FramedSnappyCompressorInputStream::matches);

  /** What macOS adds to an archive. */
  private static final Pattern METADATA_NAME =
      Pattern.compile("(^|/)(__MACOSX/|\\._|\\.DS_Store$)");

  record Entry(String name, InputStream input) {}

  private final String name;
  private final Path path;
  private final BoundedInputStream fileInput;
  private @Nullable InputStream content;
  private @Nullable TarArchiveInputStream tar;
  private @Nullable ZipFile zip;
  private Iterator<ZipArchiveEntry> zipEntries = Collections.emptyIterator();
  private @Nullable ZipEntryInput zipEntryInput;
  private long finishedZipByteCount;
  private @Nullable InputStream entryInput;

  InputEntries(InputFiles files, int fileIndex) throws IOException {
    name = files.getName(fileIndex);
    path = files.paths().get(fileIndex);
    fileInput = BoundedInputStream.builder().setInputStream(files.openFile(fileIndex)).get();
  }

  /** Returns the next entry, or null after the last. The previous one must have been read whole. */
  @Nullable Entry openNextEntry() throws IOException {
    IOUtils.close(entryInput);
    if (content == null) {
      var decompressed = new BufferedInputStream(decompress(fileInput), BUFFER_BYTES);
      content = decompressed;
      byte[] signature = peekSignature(decompressed);
      if (TarArchiveInputStream.matches(signature, signature.length)) {
        tar = new TarArchiveInputStream(content);
      } else if (ZipArchiveInputStream.matches(signature, signature.length)) {
        openZip();
      } else {
        return new Entry(name, content);
      }
    }
    return tar != null ? openTarEntry(tar, content) : zip != null ? openZipEntry(zip) : null;
  }

  /** Returns about how much of the file has been read. */
  long getReadByteCount() {
    return zipEntryInput == null
        ? fileInput.getCount()
        : finishedZipByteCount + zipEntryInput.estimateCompressedByteCount();
  }

  /** Only the directory at the end of a zip archive shows that no entry is missing. */
  private void openZip() throws IOException {
    if (path.equals(InputFiles.STANDARD_INPUT) || !Files.isRegularFile(path)) {
      throw BatonException.invalid(
          "%s is a zip archive or a spreadsheet, which cannot be read from a pipe; pass the file's name",
          name);
    }
    zip = ZipFile.builder().setPath(path).get();
    if (zip.getEntry("[Content_Types].xml") != null || zip.getEntry("content.xml") != null) {
      throw BatonException.invalid("%s is %s", name, ForeignFormats.SPREADSHEET_PROBLEM);
    }
    zipEntries = zip.getEntries().asIterator();
  }

  private @Nullable Entry openZipEntry(ZipFile archive) throws IOException {
    while (zipEntries.hasNext()) {
      ZipArchiveEntry entry = zipEntries.next();
      if (isDataFile(entry)) {
        finishedZipByteCount = entry.getLocalHeaderOffset();
        zipEntryInput = new ZipEntryInput(archive.getInputStream(entry), entry);
        return openEntry(entry, zipEntryInput);
      }
    }
    return null;
  }

  private @Nullable Entry openTarEntry(TarArchiveInputStream archive, InputStream source)
      throws IOException {
    for (TarArchiveEntry entry = archive.getNextEntry();
        entry != null;
        entry = archive.getNextEntry()) {
      if (entry.isLink() || entry.isSymbolicLink()) {
        throw BatonException.invalid(
            "%s has link %s; extract the archive, and load its files", name, entry.getName());
      }
      if (isDataFile(entry)) {
        return openEntry(entry, CloseShieldInputStream.wrap(archive));
      }
    }
    // The checksum of a compressed archive follows its last entry.
    source.transferTo(OutputStream.nullOutputStream());
    return null;
  }

  private Entry openEntry(ArchiveEntry entry, InputStream input) throws IOException {
    entryInput = decompress(input);
    return new Entry(name + "!" + entry.getName(), entryInput);
  }

  private static boolean isDataFile(ArchiveEntry entry) {
    return !entry.isDirectory() && !METADATA_NAME.matcher(entry.getName()).find();
  }

  private static InputStream decompress(InputStream input) throws IOException {
    var buffered = new BufferedInputStream(input, BUFFER_BYTES);
    byte[] signature = peekSignature(buffered);
    for (var compression : SIGNATURES_BY_COMPRESSION.entrySet()) {
      if (compression.getValue().test(signature, signature.length)) {
        return new CompressorStreamFactory(true, MAX_DECOMPRESSOR_KIBIBYTES)
            .createCompressorInputStream(compression.getKey(), buffered);
      }
    }
    return RowReader.decompress(buffered);
  }

  private static byte[] peekSignature(BufferedInputStream input) throws IOException {
    input.mark(SIGNATURE_BYTES);
    byte[] signature = input.readNBytes(SIGNATURE_BYTES);
    input.reset();
    return signature;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(entryInput, zip, content, fileInput);
  }

  /** Compares an entry with its checksum, which the library does not. */
  private static final class ZipEntryInput extends CheckedInputStream {
    private final ZipArchiveEntry entry;
    private long byteCount;

    ZipEntryInput(InputStream input, ZipArchiveEntry entry) {
      super(input, new CRC32());
      this.entry = entry;
    }

    long estimateCompressedByteCount() {
      return (long) ((double) byteCount / Math.max(1, entry.getSize()) * entry.getCompressedSize());
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int count = super.read(target, offset, length);
      if (count < 0 && getChecksum().getValue() != entry.getCrc()) {
        throw new ZipException("the content does not match its checksum; copy the archive again");
      }
      byteCount += Math.max(count, 0);
      return count;
    }
  }
}
