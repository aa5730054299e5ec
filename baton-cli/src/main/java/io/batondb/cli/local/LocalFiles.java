package io.batondb.cli.local;

import io.batondb.protocol.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import tools.jackson.core.JacksonException;

/** File operations of a local deployment. */
final class LocalFiles {
  private static final int TAIL_BYTES = 4096;

  private LocalFiles() {}

  /** Replaces {@code file} atomically, because other commands read it without a lock. */
  static void writeJson(Path file, Object value) throws IOException {
    Path partialFile = file.resolveSibling(file.getFileName() + ".partial");
    Files.write(partialFile, Json.encode(value));
    Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  static <T> T readJson(Path file, Class<T> type) throws IOException {
    try {
      return Json.decode(Files.readAllBytes(file), type);
    } catch (JacksonException exception) {
      throw new IOException(file + ": " + exception.getOriginalMessage(), exception);
    }
  }

  /** Returns the last whole lines of {@code file} that follow {@code startOffset}. */
  static String readTail(Path file, long startOffset) throws IOException {
    long offset = Math.max(startOffset, Files.size(file) - TAIL_BYTES);
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(offset);
      String text = new String(input.readNBytes(TAIL_BYTES), StandardCharsets.UTF_8);
      return text.substring(offset > startOffset ? text.indexOf('\n') + 1 : 0).strip();
    }
  }
}
