package io.batondb.storage.rows;

import io.batondb.core.port.RowBatch;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowKeys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes a store of format version 2, by ingesting files as the releases did. */
final class LegacyStoreWriter implements AutoCloseable {
  /** Each keyspace below this has a segment of {@link TestRows#TABLE_ID}, in its own shard. */
  static final int KEYSPACE_COUNT = 3;

  private static final int OPEN_COUNT = 5;

  private final Path directory;
  private final LegacyStore store;
  private final Options options;
  private final Map<String, ColumnFamilyHandle> handlesByName = new HashMap<>();

  LegacyStoreWriter(Path directory) throws IOException, RocksDBException {
    LegacyLibrary.loadLibrary();
    this.directory = directory;
    store = new LegacyStore(directory, false);
    options = LegacyStore.createOptions();
  }

  static long getSegmentId(int keyspace) {
    return ((long) OPEN_COUNT << Integer.SIZE) + keyspace;
  }

  RocksDB getDatabase() {
    return store.getDatabase();
  }

  void writeRows(String familyName, int keyspace, RowBatch batch) throws RocksDBException {
    NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    int index = 0;
    for (RowBlock.Reader row = batch.rows().createReader(); row.advance(); index++) {
      byte[] value = new byte[RowFormat.VALUE_HEADER_BYTES + row.getValueLength()];
      RowFormat.putValueHeader(
          value,
          0,
          row.getVersion(batch.version()),
          batch.getPosition(index),
          row.isDelete() ? RowFormat.KIND_TOMBSTONE : RowFormat.KIND_PUT);
      System.arraycopy(
          batch.rows().data(),
          row.getValueOffset(),
          value,
          RowFormat.VALUE_HEADER_BYTES,
          row.getValueLength());
      entries.put(createKey(keyspace, row.copyKey()), value);
    }
    ingestFile(getOrCreateFamily(familyName), entries, true);
  }

  void removeKeys(String familyName, int keyspace, RowBlock keys) throws RocksDBException {
    NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    for (RowBlock.Reader row = keys.createReader(); row.advance(); ) {
      entries.put(createKey(keyspace, row.copyKey()), null);
    }
    ingestFile(getOrCreateFamily(familyName), entries, true);
  }

  private static byte[] createKey(int keyspace, byte[] rowKey) {
    return LegacyStore.createRowKey(
        getSegmentId(keyspace),
        ByteBuffer.allocate(Long.BYTES + rowKey.length)
            .putLong(RowKeys.hashPartitionKey(rowKey, 0))
            .put(rowKey)
            .array());
  }

  void writeCheckpoint(Map<Integer, byte[]> states) throws RocksDBException {
    NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    ByteBuffer header = ByteBuffer.allocate(8 + 16 * KEYSPACE_COUNT).putInt(2).putInt(OPEN_COUNT);
    for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
      header.putInt(keyspace).putInt(TestRows.TABLE_ID).putLong(getSegmentId(keyspace));
    }
    entries.put(LegacyStore.createMetadataKey(0, 0), header.array());
    states.forEach(
        (stateKey, state) -> entries.put(LegacyStore.createMetadataKey(1, stateKey), state));
    ingestFile(getDatabase().getDefaultColumnFamily(), entries, false);
  }

  private ColumnFamilyHandle getOrCreateFamily(String name) throws RocksDBException {
    if (!handlesByName.containsKey(name)) {
      try (var familyOptions = new ColumnFamilyOptions(options)) {
        handlesByName.put(
            name,
            getDatabase()
                .createColumnFamily(
                    new ColumnFamilyDescriptor(
                        name.getBytes(StandardCharsets.UTF_8), familyOptions)));
      }
    }
    return handlesByName.get(name);
  }

  /** A null value is a delete. */
  private void ingestFile(
      ColumnFamilyHandle handle, NavigableMap<byte[], byte[]> entries, boolean merges)
      throws RocksDBException {
    String path = directory.resolve("flush-0.tmp").toString();
    try (var environment = new EnvOptions();
        var file = new SstFileWriter(environment, options);
        var ingestion = new IngestExternalFileOptions()) {
      file.open(path);
      for (Map.Entry<byte[], byte[]> entry : entries.entrySet()) {
        if (entry.getValue() == null) {
          file.delete(entry.getKey());
        } else if (merges) {
          file.merge(entry.getKey(), entry.getValue());
        } else {
          file.put(entry.getKey(), entry.getValue());
        }
      }
      file.finish();
      getDatabase()
          .ingestExternalFile(
              handle, List.of(path), ingestion.setMoveFiles(true).setWriteGlobalSeqno(false));
    }
  }

  @Override
  public void close() {
    store.close();
    options.close();
  }
}
