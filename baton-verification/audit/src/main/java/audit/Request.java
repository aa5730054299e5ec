package audit;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A read of one partition key if it has no mutations, and otherwise one atomic write. */
record Request(String id, String table, String key, List<Mutation> mutations, boolean stale) {
  /**
   * @param kind put, patch, delete or range
   * @param sortKey the row, or the inclusive start of a range
   * @param end the exclusive end of a range
   * @param condition null, "absent", "exists", or the expected value of the column a
   */
  record Mutation(
      String kind, long sortKey, long end, Map<String, Object> columns, String condition) {}

  /** Returns the mutation's row with its key, in the client's types. */
  Map<String, Object> buildRow(Mutation mutation) {
    var row = new HashMap<>(mutation.columns());
    row.put("k", key);
    row.put("s", mutation.sortKey());
    row.computeIfPresent("at", (name, millis) -> Instant.ofEpochMilli((Long) millis));
    return row;
  }
}
