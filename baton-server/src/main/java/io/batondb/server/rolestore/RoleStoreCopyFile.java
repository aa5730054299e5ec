package io.batondb.server.rolestore;

import io.batondb.core.control.metadata.CachedDocument;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.recovery.RoleStoreCopy;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.storage.files.FileTrees;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/**
 * A {@link RoleStoreCopy} on a server's disk, as JSON in gzip, whose checksum detects damage.
 *
 * <p>The file ends with slots of zeros for later role records. A switchover waits twice for the
 * copy of its record, and overwriting a block needs no commit of the file system's journal. Each
 * slot is written once, so a torn write loses no earlier record. See journal/role-record-slots.md.
 */
public final class RoleStoreCopyFile {
  public static final String NAME = "role-store.json.gz";

  private static final int SLOT_BYTES = 4096;
  private static final int SLOT_COUNT = 4;

  private final Path directory;
  private long nextSlotOffset;
  private int freeSlotCount;

  RoleStoreCopyFile(Path directory) {
    this.directory = directory;
  }

  /**
   * Reads the copy in {@code file}.
   *
   * @throws BatonException if it is missing, damaged or another kind of file
   */
  public static RoleStoreCopy readCopy(Path file) {
    try {
      byte[] content = Files.readAllBytes(file);
      RoleStoreCopy copy =
          Json.MAPPER
              .readerFor(RoleStoreCopy.class)
              .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
              .readValue(decompress(content, 0));
      for (int offset = content.length - SLOT_COUNT * SLOT_BYTES;
          offset > 0 && offset < content.length;
          offset += SLOT_BYTES) {
        copy = addSlot(copy, content, offset);
      }
      return copy;
    } catch (IOException | JacksonException e) {
      throw BatonException.invalid(
          "file=%s is not an intact %s from a server's data directory: %s", file, NAME, e);
    }
  }

  private static RoleStoreCopy addSlot(RoleStoreCopy copy, byte[] content, int offset) {
    RoleRecord roles;
    try {
      roles = Json.decode(decompress(content, offset), RoleRecord.class);
    } catch (IOException emptyOrTorn) {
      return copy;
    }
    var later = new CachedDocument(Documents.ROLES, roles.version(), roles).encode();
    return new RoleStoreCopy(
        copy.serverNames(),
        copy.documents().stream()
            .map(document -> document.path().equals(later.path()) ? later : document)
            .toList());
  }

  /** Replaces the file, durably and atomically. */
  void writeCopy(RoleStoreCopy copy) throws IOException {
    freeSlotCount = 0;
    byte[] encoded = encodeValue(copy);
    // At least one zero precedes the first slot, at which a gzip reader stops.
    int slotOffset = (encoded.length / SLOT_BYTES + 1) * SLOT_BYTES;
    Path temporary = directory.resolve(NAME + ".tmp");
    Files.write(temporary, Arrays.copyOf(encoded, slotOffset + SLOT_COUNT * SLOT_BYTES));
    FileTrees.syncPath(temporary);
    Files.move(temporary, directory.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
    FileTrees.syncPath(directory);
    nextSlotOffset = slotOffset;
    freeSlotCount = SLOT_COUNT;
  }

  /**
   * Durably replaces the role record of the last {@link #writeCopy}. Returns false, and writes
   * nothing, if no slot can take it.
   */
  boolean tryWriteRoles(RoleRecord roles) throws IOException {
    var slot = ByteBuffer.wrap(encodeValue(roles));
    if (freeSlotCount == 0 || slot.remaining() >= SLOT_BYTES) {
      return false;
    }
    long offset = nextSlotOffset;
    nextSlotOffset += SLOT_BYTES;
    freeSlotCount--;
    try (var channel = FileChannel.open(directory.resolve(NAME), StandardOpenOption.WRITE)) {
      while (slot.hasRemaining()) {
        channel.write(slot, offset + slot.position());
      }
      channel.force(/* metaData= */ false);
    }
    return true;
  }

  private static byte[] encodeValue(Object value) throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      Json.MAPPER.writeValue(output, value);
    } catch (JacksonException e) {
      throw new IOException(e);
    }
    return compressed.toByteArray();
  }

  private static byte[] decompress(byte[] content, int offset) throws IOException {
    try (var input =
        new GZIPInputStream(new ByteArrayInputStream(content, offset, content.length - offset))) {
      return input.readAllBytes();
    }
  }
}
