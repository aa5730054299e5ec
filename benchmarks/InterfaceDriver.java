import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;

static final int REQUEST_COUNT = 200;
static final int BATCH_SIZE = 1000;
static final int ROW_COUNT = 50_000;
static final int KEY_COUNT = 5000;
static final int VALUE_COLUMN_COUNT = 200;
static final int LARGE_ROW_COUNT = 40;

CqlSession session;
Timings timings;

/** The part of benchmarks/interfaces that uses Cassandra's Java driver. Arguments: cqlAddress repeatCount. */
void main(String[] arguments) {
  timings = new Timings("CQL", Integer.parseInt(arguments[1]));
  String[] address = arguments[0].split(":");
  DriverConfigLoader config = DriverConfigLoader.programmaticBuilder().withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(20)).build();
  try (var opened = CqlSession.builder().addContactPoint(new InetSocketAddress(address[0], Integer.parseInt(address[1])))
      .withLocalDatacenter("datacenter1").withConfigLoader(config).build()) {
    session = opened;
    measureNarrowRows();
    measureWideRows();
    session.execute("CREATE TABLE cql_large (parcel text PRIMARY KEY, note text)");
    PreparedStatement insert = session.prepare("INSERT INTO cql_large (parcel, note) VALUES (?, ?)");
    String note = createText(900_000);
    timings.measureRows("40 inserts of 900 KB, one at a time", LARGE_ROW_COUNT,
        _ -> IntStream.range(0, LARGE_ROW_COUNT).filter(index -> session.execute(insert.bind("P" + index, note)).wasApplied()).count());
    timings.measureRows("the same as literals", LARGE_ROW_COUNT, _ -> IntStream.range(0, LARGE_ROW_COUNT)
        .filter(index -> session.execute("INSERT INTO cql_large (parcel, note) VALUES ('P%d', '%s')".formatted(index, note)).wasApplied()).count());
    timings.measureRows("their table", LARGE_ROW_COUNT, _ -> countRows(session.execute("SELECT * FROM cql_large")));
  }
}

void measureNarrowRows() {
  session.execute("CREATE TABLE cql_narrow (parcel text, step int, note text, depot text, PRIMARY KEY (parcel, step))");
  PreparedStatement insert = session.prepare("INSERT INTO cql_narrow (parcel, step, note, depot) VALUES (?, ?, ?, 'Leeds')");
  PreparedStatement update = session.prepare("UPDATE cql_narrow SET depot = 'Hull' WHERE parcel = ? AND step = ?");
  PreparedStatement select = session.prepare("SELECT * FROM cql_narrow WHERE parcel = ?");
  PreparedStatement selectKeys = session.prepare("SELECT * FROM cql_narrow WHERE parcel IN ?");
  PreparedStatement selectSteps = session.prepare("SELECT * FROM cql_narrow WHERE parcel = 'hot' AND step IN ?");
  timings.measureRows("200 inserts, one at a time", REQUEST_COUNT,
      _ -> IntStream.range(0, REQUEST_COUNT).filter(index -> session.execute(insert.bind("P" + index, 0, createText(100))).wasApplied()).count());
  timings.measureRows("200 selects, one at a time", REQUEST_COUNT,
      _ -> IntStream.range(0, REQUEST_COUNT).mapToLong(index -> countRows(session.execute(select.bind("P" + index)))).sum());
  timings.measureRows("50 batches of 1,000 keys", ROW_COUNT, _ -> executeBatches(ROW_COUNT, index -> insert.bind("P" + index, 0, createText(100))));
  timings.measureRows("50 batches of 1,000 rows of one key", ROW_COUNT, _ -> executeBatches(ROW_COUNT, index -> insert.bind("hot", index, createText(100))));
  timings.measureRows("5 batches of 1,000 updates of one key", KEY_COUNT, _ -> executeBatches(KEY_COUNT, index -> update.bind("hot", index)));
  timings.measureRows("5 batches of updates of 1,000 keys", KEY_COUNT, _ -> executeBatches(KEY_COUNT, index -> update.bind("P" + index, 0)));
  timings.measureRows("`IN` with 5,000 keys", KEY_COUNT,
      _ -> countRows(session.execute(selectKeys.bind(IntStream.range(0, KEY_COUNT).mapToObj(index -> "P" + index).toList()))));
  timings.measureRows("`IN` with 5,000 rows of one key", KEY_COUNT,
      _ -> countRows(session.execute(selectSteps.bind(IntStream.range(0, KEY_COUNT).map(index -> 7 * index).boxed().toList()))));
  timings.measureRows("one key in pages", ROW_COUNT, _ -> countRows(session.execute(select.bind("hot"))));
  timings.measureRows("`COUNT(*)` of that key", ROW_COUNT, _ -> session.execute("SELECT COUNT(*) FROM cql_narrow WHERE parcel = 'hot'").one().getLong(0));
  timings.measureRows("the table in pages", 2 * ROW_COUNT, _ -> countRows(session.execute("SELECT * FROM cql_narrow")));
}

void measureWideRows() {
  List<String> names = IntStream.range(0, VALUE_COLUMN_COUNT).mapToObj(index -> "value" + index).toList();
  session.execute("CREATE TABLE cql_wide (parcel text PRIMARY KEY, %s text)".formatted(String.join(" text, ", names)));
  PreparedStatement insert = session.prepare("INSERT INTO cql_wide (parcel, %s) VALUES (?%s)".formatted(String.join(", ", names), ", ?".repeat(names.size())));
  timings.measureRows("5 batches of 1,000 rows of 200 columns", KEY_COUNT, _ -> executeBatches(KEY_COUNT,
      index -> insert.bind(Stream.concat(Stream.of("P" + index), names.stream().map(_ -> createText(8))).toArray())));
  timings.measureRows("their table", KEY_COUNT, _ -> countRows(session.execute("SELECT * FROM cql_wide")));
}

long executeBatches(int statementCount, IntFunction<BatchableStatement<?>> createStatement) {
  for (int first = 0; first < statementCount; first += BATCH_SIZE) {
    session.execute(BatchStatement.newInstance(BatchType.UNLOGGED, IntStream.range(first, first + BATCH_SIZE).mapToObj(createStatement).toList()));
  }
  return statementCount;
}

static long countRows(ResultSet rows) {
  return rows.all().size();
}

static String createText(int length) {
  var bytes = new byte[length * 3 / 4];
  ThreadLocalRandom.current().nextBytes(bytes);
  return Base64.getEncoder().encodeToString(bytes);
}
