package io.batondb.verification.drivers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends the same requests to BatonDB and to Cassandra 5, and requires the same metadata, rows,
 * order, page sizes and error codes. A request that BatonDB refuses by name is not sent to
 * Cassandra.
 */
@Timeout(1800)
@Tag("process")
@Tag("drivers")
class CassandraDifferentialTest {
  private static final long FIRST_SEED = Long.getLong("batondb.cql.firstSeed", 1);
  private static final int SEED_COUNT = Integer.getInteger("batondb.cql.seedCount", 12);
  private static final int REQUESTS_PER_SEED = 300;
  private static final String REFUSAL_SEPARATOR = " ==> ";

  private static final String REFERENCE_FAILURES = "Cassandra has failed";
  private static final String OTHER_MISTAKES = "Cassandra has not come to that mistake";

  private static CassandraServer cassandra;
  private static CqlPair pair;
  private static List<RawConnection> reference;

  /** To both clusters, so that each continues the other's paging states. */
  private static List<RawConnection> tested;

  private final List<String> differences = new ArrayList<>();
  private final Map<String, Integer> outcomeCounts = new TreeMap<>();

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    cassandra = new CassandraServer(directory.resolve("cassandra"));
    pair = new CqlPair(directory.resolve("batondb"));
    reference = List.of(cassandra.openConnection());
    tested =
        List.of(
            pair.openConnection("east-1", CqlPair.OPERATOR).sendStartup(),
            pair.openConnection("west-1", CqlPair.OPERATOR).sendStartup());
  }

  @AfterAll
  static void stopServers() throws IOException {
    try (CassandraServer _ = cassandra;
        CqlPair _ = pair) {
      for (RawConnection connection : tested == null ? List.<RawConnection>of() : tested) {
        connection.close();
      }
    }
  }

  @Test
  void scriptedStatementsGetCassandrasAnswerOrTheirNamedRefusal() throws Exception {
    Path script = Path.of(getClass().getResource("/cql/statements.cql").toURI());
    for (String line : Files.readAllLines(script)) {
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      String[] parts = line.replace("\\n", "\n").split(REFUSAL_SEPARATOR, 2);
      CqlRequest request = CqlRequest.forText(parts[0]);
      CqlAnswer answer = compareAnswers(request);
      if (parts.length == 1
          ? answer.isRefusal()
          : !answer.isRefusal() || !answer.errorMessage().contains(parts[1])) {
        differences.add("%s%n  BatonDB: %s".formatted(line, answer));
      }
      if (parts[0].startsWith("UPDATE l ") && !answer.isError()) {
        compareAnswers(
            CqlRequest.forText("SELECT %s FROM l".formatted(parts[0].split(" ", -1)[3])));
      }
    }

    assertThat(String.join("\n", differences)).isEmpty();
    assertThat(outcomeCounts).isEmpty();
  }

  @Test
  void randomRequestsGetCassandrasAnswers() throws IOException {
    requireSuccess("CREATE KEYSPACE random" + CqlPair.REPLICATION);
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      // The first draws of Random hardly differ between consecutive seeds.
      runSeed(seed, new Random(new Random(seed).nextLong()));
    }
    System.out.println("outcomes of the differential test: " + outcomeCounts);

    assertThat(String.join("\n", differences)).isEmpty();
    int requestCount = SEED_COUNT * REQUESTS_PER_SEED;
    assertThat(outcomeCounts.get("refused")).isLessThan(requestCount / 10);
    assertThat(outcomeCounts.getOrDefault(OTHER_MISTAKES, 0))
        .isLessThanOrEqualTo(requestCount / 200);
    assertThat(outcomeCounts.getOrDefault(REFERENCE_FAILURES, 0))
        .isLessThanOrEqualTo(SEED_COUNT / 20);
    assertThat(outcomeCounts.get("rows")).isGreaterThan(requestCount / 5);
  }

  /** Exceeds a server's page, a page's memory, and the reads that run at once. */
  @Test
  void largeResultsHaveCassandrasRowsInTheirOrder() throws IOException {
    requireSuccess("CREATE KEYSPACE large" + CqlPair.REPLICATION);
    requireSuccess("CREATE TABLE large.t (k int, c int, v text, PRIMARY KEY (k, c))");
    String update = "UPDATE large.t SET v = '%s' WHERE k IN %s AND c IN %s";
    for (int first = 0; first < 12_000; first += 1000) {
      requireSuccess(update.formatted("small", "(0)", formatNumbers(first, 1000)));
    }
    for (int first = 0; first < 120; first += 10) {
      requireSuccess(update.formatted("w".repeat(90_000), "(1)", formatNumbers(first, 10)));
    }
    requireSuccess(update.formatted("spread", formatNumbers(2, 20), formatNumbers(0, 3)));
    requireSuccess("DELETE FROM large.t WHERE k = 0 AND c > 100 AND c <= 900");

    for (String query :
        List.of(
            "SELECT c FROM large.t WHERE k = 0 ORDER BY c DESC LIMIT 11000",
            "SELECT count(*) FROM large.t WHERE k IN (0, 1)",
            "SELECT * FROM large.t WHERE k = 1",
            "SELECT k, c FROM large.t WHERE k IN " + formatNumbers(1, 90),
            "SELECT k, c FROM large.t WHERE k = 0 AND c IN " + formatNumbers(50, 900),
            "SELECT k, c FROM large.t")) {
      for (int pageSize : List.of(CqlRequest.NO_PAGING, 70, 20_000)) {
        CqlRequest request = CqlRequest.forText(query).withPageSize(pageSize);
        boolean isScan = !query.contains("WHERE");
        List<String> rows = CqlAnswer.fetchAnswer(tested, request).normalize(isScan, false).rows();

        assertThat(rows).as("%s", request).isNotEmpty();
        // A failure must not print megabytes.
        assertThat(
                rows.equals(
                    CqlAnswer.fetchAnswer(reference, request).normalize(isScan, false).rows()))
            .as("%s", request)
            .isTrue();
      }
    }
    assertThat(differences).isEmpty();
  }

  private static String formatNumbers(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(",", "(", ")"));
  }

  /** Ends at the first difference, after which the tables may differ. */
  private void runSeed(long seed, Random random) throws IOException {
    RandomTable table = RandomTable.draw("random.seed" + seed, random);
    String creation = table.formatCreation(random);
    requireSuccess(creation);
    var generator = new RequestGenerator(table, random);
    int differenceCount = differences.size();
    int failureCount = outcomeCounts.getOrDefault(REFERENCE_FAILURES, 0);
    for (int index = 1; index <= REQUESTS_PER_SEED; index++) {
      if (index == REQUESTS_PER_SEED / 2) {
        requireSuccess(table.addColumn(random));
      }
      CqlRequest request = generator.drawRequest();
      CqlAnswer answer = compareAnswers(request);
      outcomeCounts.merge(
          answer.isRefusal()
              ? "refused"
              : answer.isError() ? answer.outcome() : answer.rows().isEmpty() ? "no rows" : "rows",
          1,
          Integer::sum);
      if (outcomeCounts.getOrDefault(REFERENCE_FAILURES, 0) > failureCount) {
        break;
      }
      if (differences.size() == differenceCount
          && !request.parts().getFirst().text().startsWith("SELECT")) {
        compareAnswers(CqlRequest.forText("SELECT * FROM " + table.name()));
      }
      if (differences.size() > differenceCount) {
        differences.add(
            "  seed=%d, index=%d, %s%n  after: %s".formatted(seed, index, creation, request));
        break;
      }
    }
    requireSuccess("DROP TABLE " + table.name());
  }

  private void requireSuccess(String text) throws IOException {
    assertThat(compareAnswers(CqlRequest.forText(text)).errorMessage()).as(text).isEmpty();
  }

  /** Records a difference, and returns the answer of BatonDB. */
  private CqlAnswer compareAnswers(CqlRequest request) throws IOException {
    CqlAnswer actual = CqlAnswer.fetchAnswer(tested, request);
    if (actual.isRefusal()) {
      return actual;
    }
    CqlAnswer expected = CqlAnswer.fetchAnswer(reference, request);
    String text = request.parts().getFirst().text().toUpperCase(Locale.ROOT);
    boolean isScan = text.startsWith("SELECT") && !text.contains("WHERE");
    boolean hasLimit = text.contains(" LIMIT ");
    if (expected.outcome().equals(CqlAnswer.SERVER_ERROR) && !actual.isError()) {
      // Some deletes with bounds of different lengths end Cassandra's request with an exception.
      outcomeCounts.merge(REFERENCE_FAILURES, 1, Integer::sum);
    } else if (actual.isEarlierErrorThan(expected)
        || (request.parts().size() > 1
            && actual.isMistake()
            && expected.isMistake()
            && !actual.outcome().equals(expected.outcome()))) {
      outcomeCounts.merge(OTHER_MISTAKES, 1, Integer::sum);
    } else if (!actual.normalize(isScan, hasLimit).equals(expected.normalize(isScan, hasLimit))) {
      differences.add("%s%n  BatonDB:   %s%n  Cassandra: %s".formatted(request, actual, expected));
    }
    return actual;
  }
}
