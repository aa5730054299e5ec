package io.batondb.server.rolestore;

import io.batondb.core.control.recovery.RoleStoreCopy;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/** A {@link RoleStoreCopy} on a server's disk, as JSON in gzip, whose checksum detects damage. */
public final class RoleStoreCopyFile {
  public static final String NAME = "role-store.json.gz";

  private RoleStoreCopyFile() {}

  /**
   * Reads the copy in {@code file}.
   *
   * @throws BatonException if it is missing, damaged or another kind of file
   */
  public static RoleStoreCopy readCopy(Path file) {
    try (InputStream compressed = Files.newInputStream(file);
        var input = new GZIPInputStream(compressed)) {
      return Json.MAPPER
          .readerFor(RoleStoreCopy.class)
          .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .readValue(input.readAllBytes());
    } catch (IOException | JacksonException e) {
      throw BatonException.invalid(
          "file=%s is not an intact %s from a server's data directory: %s", file, NAME, e);
    }
  }

  static void writeCopy(Path directory, RoleStoreCopy copy) throws IOException {
    Path temporary = directory.resolve(NAME + ".tmp");
    try (OutputStream compressed = Files.newOutputStream(temporary);
        var output = new GZIPOutputStream(compressed)) {
      Json.MAPPER.writeValue(output, copy);
    } catch (JacksonException e) {
      throw new IOException(e);
    }
    FileTrees.syncPath(temporary);
    Files.move(temporary, directory.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
    FileTrees.syncPath(directory);
  }
}
