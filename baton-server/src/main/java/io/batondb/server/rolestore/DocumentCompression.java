package io.batondb.server.rolestore;

import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Fits large documents into ZooKeeper's limit for one request. A member closes the connection of a
 * client that exceeds it, so such a transaction would fail for ever.
 */
final class DocumentCompression {
  /** The default of {@code jute.maxbuffer}, less room for paths and ACLs. */
  static final int MAX_TRANSACTION_BYTES = (1 << 20) - (16 << 10);

  /**
   * TCP's initial window. On an idle connection, a larger change of the role record would add a
   * round trip between sites to a switchover's pause.
   */
  private static final int MAX_UNCOMPRESSED_ROLE_CHANGE_BYTES = 12 << 10;

  private DocumentCompression() {}

  /** Returns {@code operations}, with every document compressed if they are too large without. */
  static List<RoleStore.Operation> compressIfNeeded(List<RoleStore.Operation> operations) {
    boolean changesRoles =
        operations.stream()
            .anyMatch(operation ->
                operation instanceof RoleStore.Put put && put.path().equals(Documents.ROLES));
    if (countBytes(operations)
        <= (changesRoles ? MAX_UNCOMPRESSED_ROLE_CHANGE_BYTES : MAX_TRANSACTION_BYTES)) {
      return operations;
    }
    return operations.stream()
        .map(operation ->
            operation instanceof RoleStore.Put put
                ? new RoleStore.Put(put.path(), put.expectedVersion(), compress(put.data()))
                : operation)
        .toList();
  }

  static long countBytes(List<RoleStore.Operation> operations) {
    return operations.stream()
        .mapToLong(operation -> operation instanceof RoleStore.Put put ? put.data().length : 0)
        .sum();
  }

  private static byte[] compress(byte[] data) {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      output.write(data);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }

  /** Returns the document in a node's {@code data}. JSON never starts with gzip's magic number. */
  static byte[] decompress(String path, byte[] data) {
    if (data.length < 2
        || ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN).getChar()
            != GZIPInputStream.GZIP_MAGIC) {
      return data;
    }
    try (var input = new GZIPInputStream(new ByteArrayInputStream(data))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot decompress the document at path=" + path, e);
    }
  }
}
