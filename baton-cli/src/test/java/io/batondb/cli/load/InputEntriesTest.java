package io.batondb.cli.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.format.InputRecord;
import io.batondb.format.ReadOptions;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.TableSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputEntriesTest {
  private static final RowCodec CODEC =
      new RowCodec(new TableSchema(List.of(new Column("id", ColumnType.TEXT)), "id", List.of()));
  private static final List<String> ENTRY_NAMES =
      List.of("export/first", "__MACOSX/export/._first", "export/second");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "xz", "zstd", "lz4-framed", "snappy-framed"})
  void concatenatedStreamsAreReadWholeOrRefused(String compression) throws IOException {
    var output = new ByteArrayOutputStream();
    output.write(compress(compression, "id\na\n".getBytes(UTF_8)));
    int firstLength = output.size();
    output.write(compress(compression, "b\n".getBytes(UTF_8)));
    byte[] content = output.toByteArray();
    assertThat(readRecords(content)).containsExactly("a", "b");
    for (int length : List.of(firstLength - 1, content.length - 1, content.length - 5)) {
      assertThatThrownBy(() -> readRecords(Arrays.copyOf(content, length)))
          .isInstanceOf(BatonException.class)
          .hasMessageContaining("cannot read");
    }
  }

  @Test
  void archiveLoadsEachOfItsFiles() throws IOException {
    var tarBytes = new ByteArrayOutputStream();
    try (var tar = new TarArchiveOutputStream(tarBytes)) {
      for (String name : ENTRY_NAMES) {
        byte[] content = compress("gz", ("id\n" + name).getBytes(UTF_8));
        var entry = new TarArchiveEntry(name);
        entry.setSize(content.length);
        tar.putArchiveEntry(entry);
        tar.write(content);
        tar.closeArchiveEntry();
      }
    }
    for (byte[] archive :
        List.of(compress("zstd", tarBytes.toByteArray()), createZip(ENTRY_NAMES))) {
      assertThat(readRecords(archive)).containsExactly("export/first", "export/second");
      assertThatThrownBy(() -> readRecords(Arrays.copyOf(archive, archive.length - 25)))
          .hasMessageContaining("cannot read");
    }
  }

  @Test
  void damagedZipEntryIsRefused() throws IOException {
    byte[] archive = createZip(List.of("rows"));
    archive[new String(archive, ISO_8859_1).indexOf("id\nrows") + 3]++;
    assertThatThrownBy(() -> readRecords(archive)).hasMessageContaining("checksum");
  }

  @Test
  void workbookIsRefusedByName() {
    assertThatThrownBy(
            () -> readRecords(createZip(List.of("xl/workbook.xml", "[Content_Types].xml"))))
        .hasMessageContaining("is a spreadsheet; save the sheet as CSV");
  }

  private static byte[] createZip(List<String> names) throws IOException {
    var output = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(output)) {
      zip.setLevel(0);
      for (String name : names) {
        zip.putNextEntry(new ZipEntry(name));
        zip.write(("id\n" + name).getBytes(UTF_8));
      }
    }
    return output.toByteArray();
  }

  private static byte[] compress(String compression, byte[] content) throws IOException {
    var output = new ByteArrayOutputStream();
    try (var stream =
        new CompressorStreamFactory().createCompressorOutputStream(compression, output)) {
      stream.write(content);
    }
    return output.toByteArray();
  }

  private List<String> readRecords(byte[] content) throws IOException {
    Path path = Files.write(directory.resolve("input"), content);
    var files = new InputFiles(List.of(path), ReadOptions.forFormat(null, UTF_8), _ -> {});
    var texts = new ArrayList<String>();
    try (var splitter = new ChunkSplitter(files, CODEC, ChunkSplitter.Position.START)) {
      for (var chunk = splitter.readChunk(); chunk != null; chunk = splitter.readChunk()) {
        chunk.records().stream().map(InputRecord::getText).forEach(texts::add);
      }
    }
    return texts;
  }
}
