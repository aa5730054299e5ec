package io.batondb.cql.statement;

import io.batondb.client.AtomicCall;
import io.batondb.client.Mutation;
import io.batondb.client.RowWrite;
import io.batondb.client.TableHandle;
import io.batondb.cql.syntax.CqlException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.RowUpdate;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.RowRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Groups the changes of one request by table and partition key. Each group is one atomic write. */
final class WritePlan {
  /** Bounds the work of a request, which {@code IN} multiplies: its rows, ranges and cells. */
  private static final int MAX_ELEMENT_COUNT = 500_000;

  private static final int MAX_GROUP_COUNT = KeySelection.MAX_KEY_COUNT;

  private final Map<GroupKey, Group> groups = new LinkedHashMap<>();
  private int elementCount;

  /**
   * At most the size of the encoded writes, so that {@code IN} cannot multiply a large value first.
   */
  private long minBytes;

  /** {@code call} is null unless the leader decides the mutation. */
  record AtomicWrite(Mutation mutation, @Nullable AtomicCall call) {}

  private record GroupKey(int tableId, ByteBuffer partitionKey) {}

  private static final class Group {
    final SortedMap<byte[], RowChange> rows = new TreeMap<>(Arrays::compareUnsigned);
    final List<Mutation> rangeDeletes = new ArrayList<>(0);

    /** The statements of a batch may have been prepared with different versions; the latest. */
    TableView table;

    Group(TableView table) {
      this.table = table;
    }
  }

  /** Returns the change of the row with {@code keyValues}, which gets the values {@code cells}. */
  RowChange addRow(TableView table, List<Object> keyValues, List<@Nullable Object> cells) {
    var key = new HashMap<String, @Nullable Object>();
    table
        .keyColumns()
        .forEach(column -> key.put(column.name(), keyValues.get(column.keyPosition())));
    byte[] encoded = table.getCodec().encodeKey(key);
    long byteCount = encoded.length;
    for (Object cell : cells) {
      byteCount +=
          cell instanceof String text
              ? text.length()
              : cell instanceof byte[] blob ? blob.length : 0;
    }
    countElements(key.size() + cells.size(), byteCount);
    return getGroup(table, encoded).rows.computeIfAbsent(encoded, _ -> new RowChange(key));
  }

  /** Counts the partition key that {@code keyValues} begin with, even if its ranges are empty. */
  void addPartitionKey(TableView table, List<Object> keyValues) {
    Object partitionKey =
        RowCodec.toPartitionKey(keyValues.subList(0, table.partitionColumnCount()));
    byte[] prefix =
        Objects.requireNonNull(
            table.getCodec().createRange(partitionKey, List.of(), List.of(), false).prefix());
    countElements(1, prefix.length);
    getGroup(table, prefix);
  }

  void addRangeDelete(TableView table, RowRange range) {
    Mutation mutation = table.handle().encodeRangeDelete(range);
    countElements(1, mutation.countBytes());
    getGroup(table, Objects.requireNonNull(range.prefix())).rangeDeletes.add(mutation);
  }

  private void countElements(int count, long byteCount) {
    elementCount += count;
    minBytes += byteCount;
    if (elementCount > MAX_ELEMENT_COUNT || groups.size() > MAX_GROUP_COUNT) {
      throw CqlException.invalid(
          "the request writes more than %d values or %d partition keys",
          MAX_ELEMENT_COUNT, MAX_GROUP_COUNT);
    }
    validateSize(minBytes);
  }

  private static void validateSize(long byteCount) {
    if (byteCount > Limits.MAX_REQUEST_BYTES) {
      throw CqlException.invalid("the request writes more than %d bytes", Limits.MAX_REQUEST_BYTES);
    }
  }

  private Group getGroup(TableView table, byte[] key) {
    Group group =
        groups.computeIfAbsent(
            new GroupKey(
                table.handle().table().id(),
                ByteBuffer.wrap(key, 0, RowKeys.getPrefixLength(key, 0))),
            _ -> new Group(table));
    if (table.handle().catalogVersion() > group.table.handle().catalogVersion()) {
      group.table = table;
    }
    return group;
  }

  int countGroups() {
    return groups.size();
  }

  /** Returns the table of the first group. */
  TableView getTable() {
    return groups.values().iterator().next().table;
  }

  /** Encodes every group that has an effect, or throws if any is invalid. */
  List<AtomicWrite> encodeWrites() {
    var writes = new ArrayList<AtomicWrite>(groups.size());
    long byteCount = 0;
    for (Group group : groups.values()) {
      List<RowChange> changes = group.rows.values().stream().filter(RowChange::hasEffect).toList();
      if (!changes.isEmpty() || !group.rangeDeletes.isEmpty()) {
        writes.add(encodeGroup(group, changes));
        byteCount += writes.getLast().mutation().countBytes();
        validateSize(byteCount);
      }
    }
    return writes;
  }

  private static AtomicWrite encodeGroup(Group group, List<RowChange> changes) {
    if (changes.isEmpty()) {
      return new AtomicWrite(Mutation.combineAtomically(group.rangeDeletes), null);
    }
    if (!group.rangeDeletes.isEmpty()) {
      throw CqlException.unsupported(
          "a batch that deletes a range or all rows of a partition key, and also writes single rows of that key");
    }
    // That is a delete of a partition key, which Cassandra puts before the writes under a
    // condition.
    if (group.table.keyColumns().size() == group.table.partitionColumnCount()
        && changes.getFirst().hasCondition()
        && changes.getFirst().isDeletedAndWritten()) {
      throw CqlException.unsupported(
          "a batch with IF that both deletes and writes a row of a table without clustering columns");
    }
    if (changes.size() > RowUpdate.MAX_ATOMIC_BATCH_SIZE) {
      throw CqlException.invalid(
          "the request writes %d rows of one partition key; the limit is %d",
          changes.size(), RowUpdate.MAX_ATOMIC_BATCH_SIZE);
    }
    TableHandle handle = group.table.handle();
    List<RowWrite> writes = changes.stream().map(RowChange::toWrite).toList();
    if (changes.stream().allMatch(change -> change.isBlind(group.table))) {
      return new AtomicWrite(
          Mutation.encodeAtomically(
              writes,
              write ->
                  write.kind() == RowWrite.Kind.DELETE
                      ? handle.encodeDelete(write.row())
                      : handle.encodeAllColumns(handle.codec().toArray(write.row()))),
          null);
    }
    var call = new AtomicCall(writes);
    return new AtomicWrite(call.encodeMutation(handle), call);
  }
}
