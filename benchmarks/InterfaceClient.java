import io.batondb.client.BatonClient;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;

static final int REQUEST_COUNT = 200;
static final int ROW_COUNT = 50_000;
static final int KEY_COUNT = 5000;
static final int VALUE_COLUMN_COUNT = 200;
static final int WIDE_ROW_COUNT = 5000;
static final int LARGE_ROW_COUNT = 40;

BatonClient client;
Timings timings;

/** The Java client's part of benchmarks/interfaces. Arguments: seed repeatCount. */
void main(String[] arguments) {
  timings = new Timings("Java", Integer.parseInt(arguments[1]));
  try (var opened = BatonClient.builder().seeds(arguments[0]).build()) {
    client = opened;
    createTable("java_narrow", 1);
    createTable("java_wide", VALUE_COLUMN_COUNT);
    createTable("java_large", 1);
    List<Map<String, Object>> rows = createRows(ROW_COUNT, index -> "P" + index, 1, 100);
    timings.measureRows("200 puts, one at a time", REQUEST_COUNT,
        _ -> rows.stream().limit(REQUEST_COUNT).map(row -> client.put("java_narrow", row)).toList().size());
    timings.measureRows("200 gets, one at a time", REQUEST_COUNT, _ -> rows.stream().limit(REQUEST_COUNT)
        .filter(row -> client.get("java_narrow", Map.of("parcel", row.get("parcel"), "step", row.get("step"))).orElseThrow().equals(row)).count());
    measureTable("50,000 keys", "java_narrow", rows);
    List<KeyRange> keys = IntStream.range(0, KEY_COUNT).mapToObj(index -> KeyRange.of("P" + index)).toList();
    timings.measureRows("`queryMany` of 5,000 keys", KEY_COUNT, _ -> Stream.iterate(0, first -> first < KEY_COUNT, first -> first + 1000)
        .flatMap(first -> client.queryMany("java_narrow", keys.subList(first, first + 1000), ReadOptions.STRONG).stream())
        .mapToLong(page -> page.rows().size()).sum());
    measureOneKey();
    measureTable("5,000 rows of 200 columns", "java_wide", createRows(WIDE_ROW_COUNT, index -> "P" + index, VALUE_COLUMN_COUNT, 8));
    measureTable("40 rows of 900 KB", "java_large", createRows(LARGE_ROW_COUNT, index -> "P" + index, 1, 900_000));
  }
}

void measureOneKey() {
  String parcel = "k".repeat(900);
  List<Map<String, Object>> rows = createRows(ROW_COUNT, _ -> parcel, 1, 20).reversed();
  KeyRange range = KeyRange.of(parcel);
  timings.measureRows("`putAll`, 50,000 descending rows of one key of 900 bytes", ROW_COUNT, _ -> putRows("java_narrow", rows));
  timings.measureRows("`queryAll` of that key", ROW_COUNT, _ -> client.queryAll("java_narrow", range, ReadOptions.STRONG).count());
  timings.measureRows("the same in reverse", ROW_COUNT, _ -> client.queryAll("java_narrow", range.withReverseOrder(), ReadOptions.STRONG).count());
  client.deleteRange("java_narrow", range.withTo(ROW_COUNT - 1L));
  timings.measureRows("200 queries of its last row, after a range delete of the others", REQUEST_COUNT,
      _ -> IntStream.range(0, REQUEST_COUNT).mapToLong(_ -> client.queryAll("java_narrow", range, ReadOptions.STRONG).count()).sum());
}

void measureTable(String name, String table, List<Map<String, Object>> rows) {
  timings.measureRows("`putAll`, " + name, rows.size(), _ -> putRows(table, rows));
  timings.measureRows("`scanAll`, " + name, rows.size(), _ -> client.scanAll(table, ReadOptions.STRONG).count());
}

long putRows(String table, List<Map<String, Object>> rows) {
  return client.putAll(table, rows).stream().filter(result -> result.error() == null).count();
}

void createTable(String table, int valueCount) {
  var columns = new ArrayList<>(List.of(new Column("parcel", ColumnType.TEXT), new Column("step", ColumnType.BIGINT)));
  IntStream.range(0, valueCount).forEach(index -> columns.add(new Column("value" + index, ColumnType.TEXT)));
  client.createTable(table, new TableSchema(columns, "parcel", List.of("step")));
}

static List<Map<String, Object>> createRows(int rowCount, IntFunction<String> createKey, int valueCount, int valueBytes) {
  var rows = new ArrayList<Map<String, Object>>();
  var bytes = new byte[valueBytes * 3 / 4];
  for (int index = 0; index < rowCount; index++) {
    var row = new HashMap<String, Object>(Map.of("parcel", createKey.apply(index), "step", (long) index));
    for (int column = 0; column < valueCount; column++) {
      ThreadLocalRandom.current().nextBytes(bytes);
      row.put("value" + column, Base64.getEncoder().encodeToString(bytes));
    }
    rows.add(row);
  }
  return rows;
}
