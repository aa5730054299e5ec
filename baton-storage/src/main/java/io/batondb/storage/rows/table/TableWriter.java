package io.batondb.storage.rows.table;

import io.batondb.storage.files.FullDiskRetry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Writes one file that RocksDB can ingest. Keys must be added in ascending order, and at least one.
 *
 * <p>It replaces RocksDB's {@code SstFileWriter}, which takes a fifth more CPU time, and evicts its
 * file from the page cache. {@code journal/flush-and-compaction.md} has the measurements.
 */
public final class TableWriter implements AutoCloseable {
  /** The bloom filter holds this many leading bytes of each key. No key may be shorter. */
  public static final int PREFIX_BYTES = 16;

  /** The column family id in a file's properties. A compaction's output has the real one. */
  public static final int UNKNOWN_FAMILY_ID = Integer.MAX_VALUE;

  private static final int BLOCK_BYTES = 8 << 10;
  private static final int RESTART_INTERVAL = 16;
  private static final int SESSION_ID_DIGITS = 20;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final String FILTER_POLICY = "rocksdb.BuiltinBloomFilter";

  /**
   * RocksDB appends the operation and a sequence number to each key. Ingestion assigns that number.
   */
  private static final int KEY_SUFFIX_BYTES = Long.BYTES;

  private final Path path;
  private final BlockFile file;
  private boolean finished;
  private final BlockBuilder dataBlock = new BlockBuilder(RESTART_INTERVAL);
  private final BlockBuilder indexBlock = new BlockBuilder(1);
  private final PrefixFilter filter = new PrefixFilter();
  private final long[] countsByOperation = new long[Operation.values().length];
  private ByteSink key = new ByteSink();
  private ByteSink previousKey = new ByteSink();
  private long dataBlockCount;
  private long keyBytes;
  private long valueBytes;

  /** What an entry does to the older entries of its key. */
  public enum Operation {
    DELETE(0),
    PUT(1),
    MERGE(2);

    private final int code;

    Operation(int code) {
      this.code = code;
    }
  }

  /** Creates a file at {@code path}, which must not exist. */
  public TableWriter(Path path, FullDiskRetry retry) throws IOException {
    this.path = path;
    file = new BlockFile(path, retry);
  }

  /** Appends bytes to the key of the next entry. */
  public TableWriter appendToKey(byte[] data, int offset, int length) {
    key.appendBytes(data, offset, length);
    return this;
  }

  public void addEntry(Operation operation, byte[] wholeKey, byte[] value) throws IOException {
    appendToKey(wholeKey, 0, wholeKey.length).finishEntry(operation, value, 0, value.length);
  }

  public void addDelete(byte[] wholeKey) throws IOException {
    addEntry(Operation.DELETE, wholeKey, new byte[0]);
  }

  /** Adds an entry with the key from {@link #appendToKey}. A delete has an empty value. */
  public void finishEntry(Operation operation, byte[] value, int offset, int length)
      throws IOException {
    int sharedLength = validateKey();
    if (sharedLength < PREFIX_BYTES) {
      filter.addPrefix(key);
    }
    if (dataBlock.getByteCount() >= BLOCK_BYTES) {
      writeDataBlock();
    }
    dataBlock.addEntry(key.appendLong(operation.code), sharedLength, value, offset, length);
    countsByOperation[operation.code]++;
    keyBytes += key.getLength();
    valueBytes += length;
    ByteSink addedKey = key;
    addedKey.setLength(addedKey.getLength() - KEY_SUFFIX_BYTES);
    key = previousKey;
    key.setLength(0);
    previousKey = addedKey;
  }

  /** Returns the number of leading bytes that the key shares with the previous one. */
  private int validateKey() {
    int sharedLength =
        Arrays.mismatch(
            previousKey.getData(), 0, previousKey.getLength(), key.getData(), 0, key.getLength());
    boolean ascending =
        sharedLength == previousKey.getLength()
            || (sharedLength >= 0
                && sharedLength < key.getLength()
                && Byte.compareUnsigned(
                        previousKey.getData()[sharedLength], key.getData()[sharedLength])
                    < 0);
    if (!ascending || key.getLength() < PREFIX_BYTES) {
      throw new IllegalArgumentException(
          "key=%s must be above previousKey=%s and have at least %d bytes"
              .formatted(formatKey(key), formatKey(previousKey), PREFIX_BYTES));
    }
    return sharedLength;
  }

  private static String formatKey(ByteSink key) {
    return HexFormat.of().formatHex(key.getData(), 0, key.getLength());
  }

  private void writeDataBlock() throws IOException {
    indexBlock.addEntry(previousKey, file.writeCompressedBlock(dataBlock.finishBlock()).encode());
    dataBlock.clear();
    dataBlockCount++;
  }

  public long getEntryCount() {
    return Arrays.stream(countsByOperation).sum();
  }

  /** Completes the file, makes its content durable, and returns its path. */
  public Path finishFile() throws IOException {
    finished = true;
    if (keyBytes == 0) {
      throw new IllegalStateException("the file at path=" + path + " has no entry");
    }
    writeDataBlock();
    long dataBytes = file.getLength();
    BlockFile.Handle filterHandle = file.writeBlock(filter.buildBlock());
    BlockFile.Handle indexHandle = file.writeBlock(indexBlock.finishBlock());
    SortedMap<String, ByteSink> properties = describeFormat();
    Map.of(
            "rocksdb.data.size",
            dataBytes,
            "rocksdb.filter.size",
            (long) filterHandle.length(),
            "rocksdb.index.size",
            (long) indexHandle.length(),
            "rocksdb.num.data.blocks",
            dataBlockCount,
            "rocksdb.num.entries",
            getEntryCount(),
            "rocksdb.num.filter_entries",
            (long) filter.getPrefixCount(),
            "rocksdb.deleted.keys",
            countsByOperation[Operation.DELETE.code],
            "rocksdb.merge.operands",
            countsByOperation[Operation.MERGE.code],
            "rocksdb.raw.key.size",
            keyBytes,
            "rocksdb.raw.value.size",
            valueBytes)
        .forEach((name, number) -> properties.put(name, new ByteSink().appendVarint(number)));
    properties.put("rocksdb.tail.start.offset", new ByteSink().appendVarint(dataBytes));
    SortedMap<String, ByteSink> metaIndex = new TreeMap<>();
    metaIndex.put("fullfilter." + FILTER_POLICY, filterHandle.encode());
    metaIndex.put("rocksdb.properties", writeNamedValues(properties).encode());
    file.writeFooter(writeNamedValues(metaIndex), indexHandle);
    return path;
  }

  /** Returns the table properties that tell RocksDB how to read the file. */
  private static SortedMap<String, ByteSink> describeFormat() {
    SortedMap<String, ByteSink> properties = new TreeMap<>();
    Map.of(
            "rocksdb.comparator",
            "leveldb.BytewiseComparator",
            "rocksdb.compression",
            "LZ4",
            "rocksdb.creating.db.identity",
            "BatonDB",
            "rocksdb.creating.session.identity",
            createSessionId(),
            "rocksdb.filter.policy",
            FILTER_POLICY,
            "rocksdb.prefix.extractor.name",
            "rocksdb.FixedPrefix." + PREFIX_BYTES,
            "rocksdb.block.based.table.prefix.filtering",
            "1",
            "rocksdb.block.based.table.whole.key.filtering",
            "0")
        .forEach((name, text) -> properties.put(name, new ByteSink().appendText(text)));
    // Index type 0 is one block for binary search. The highest family id stands for any family.
    properties.put("rocksdb.block.based.table.index.type", new ByteSink().appendInt(0));
    properties.put("rocksdb.index.key.is.user.key", new ByteSink().appendVarint(1));
    properties.put("rocksdb.original.file.number", new ByteSink().appendVarint(1));
    properties.put("rocksdb.column.family.id", new ByteSink().appendVarint(UNKNOWN_FAMILY_ID));
    properties.put("rocksdb.external_sst_file.version", new ByteSink().appendInt(2));
    properties.put("rocksdb.external_sst_file.global_seqno", new ByteSink().appendLong(0));
    return properties;
  }

  /**
   * RocksDB derives the file's keys in the block cache from this id, so no two files may share it.
   */
  private static String createSessionId() {
    return RANDOM
        .ints(SESSION_ID_DIGITS, 0, Character.MAX_RADIX)
        .mapToObj(digit -> Integer.toString(digit, Character.MAX_RADIX))
        .collect(Collectors.joining())
        .toUpperCase(Locale.ROOT);
  }

  private BlockFile.Handle writeNamedValues(SortedMap<String, ByteSink> values) throws IOException {
    var block = new BlockBuilder(1);
    values.forEach((name, value) -> block.addEntry(new ByteSink().appendText(name), value));
    return file.writeBlock(block.finishBlock());
  }

  /** Deletes the file unless it is finished. */
  @Override
  public void close() throws IOException {
    file.close();
    if (!finished) {
      Files.deleteIfExists(path);
    }
  }
}
