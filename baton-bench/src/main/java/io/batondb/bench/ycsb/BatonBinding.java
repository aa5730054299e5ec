package io.batondb.bench.ycsb;

import io.batondb.cli.ClientConfig;
import io.batondb.client.BatonClient;
import io.batondb.protocol.BatonException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.Status;

/**
 * YCSB's access to a pair. YCSB creates an instance per thread, and all of them share one client.
 * The properties are in {@code docs/benchmark.md}.
 */
public final class BatonBinding extends DB {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatonBinding.class);

  /** The client's threads are daemons, and YCSB exits when its last operation has ended. */
  private static @Nullable RecordTable sharedRecords;

  private @Nullable RecordTable records;

  @Override
  public void init() {
    records = openRecords(getProperties());
  }

  private static synchronized RecordTable openRecords(Properties properties) {
    if (sharedRecords == null) {
      String defaultPath = System.getenv().getOrDefault("BATON_CONFIG", ".baton/client.yaml");
      ClientConfig config =
          ClientConfig.read(Path.of(properties.getProperty("baton.config", defaultPath)));
      String prefix = properties.getProperty("fieldnameprefix", "field");
      var opened =
          new RecordTable(
              BatonClient.builder()
                  .seeds(config.seeds())
                  .pair(config.pair())
                  .runtime(config.createRuntime("baton-ycsb"))
                  .build(),
              IntStream.range(0, Integer.parseInt(properties.getProperty("fieldcount", "10")))
                  .mapToObj(index -> prefix + index)
                  .toList(),
              Integer.parseInt(properties.getProperty("baton.bucketcount", "64")));
      opened.createTable(properties.getProperty("table", "usertable"));
      sharedRecords = opened;
    }
    return sharedRecords;
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    return runOperation(
        key,
        store -> {
          Optional<Map<String, byte[]>> record = store.readRecord(table, key);
          record.ifPresent(values -> result.putAll(selectFields(values, fields)));
          return record.isPresent() ? Status.OK : Status.NOT_FOUND;
        });
  }

  @Override
  @SuppressWarnings({"JdkObsolete", "NonApiType"}) // YCSB declares the types.
  public Status scan(
      String table,
      String startKey,
      int recordCount,
      @Nullable Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    return runOperation(
        startKey,
        store -> {
          for (Map<String, byte[]> record : store.scanRecords(table, startKey, recordCount)) {
            result.add(new HashMap<>(selectFields(record, fields)));
          }
          return Status.OK;
        });
  }

  /**
   * A write replaces a whole row, so an update of some fields reads the others first. That is not
   * atomic: it can undo a concurrent update of another field.
   */
  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    return runOperation(
        key,
        store -> {
          var fields = new HashMap<String, byte[]>();
          if (!values.keySet().containsAll(store.fieldNames())) {
            Optional<Map<String, byte[]>> current = store.readRecord(table, key);
            if (current.isEmpty()) {
              return Status.NOT_FOUND;
            }
            fields.putAll(current.get());
          }
          fields.putAll(copyValues(values));
          store.writeRecord(table, key, fields);
          return Status.OK;
        });
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    return runOperation(
        key,
        store -> {
          store.writeRecord(table, key, copyValues(values));
          return Status.OK;
        });
  }

  @Override
  public Status delete(String table, String key) {
    return runOperation(
        key,
        store -> {
          store.deleteRecord(table, key);
          return Status.OK;
        });
  }

  private Status runOperation(String key, Function<RecordTable, Status> operation) {
    try {
      return operation.apply(Objects.requireNonNull(records, "init has not been called"));
    } catch (BatonException | CompletionException e) {
      LOGGER.warn("the operation on key={} failed: {}", key, e.getMessage());
      return Status.ERROR;
    }
  }

  private static Map<String, byte[]> copyValues(Map<String, ByteIterator> values) {
    return values.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().toArray()));
  }

  private static Map<String, ByteIterator> selectFields(
      Map<String, byte[]> record, @Nullable Set<String> fields) {
    return record.entrySet().stream()
        .filter(entry -> fields == null || fields.contains(entry.getKey()))
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, entry -> new ByteArrayByteIterator(entry.getValue())));
  }
}
