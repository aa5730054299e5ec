package io.batondb.verification.drivers;

import static io.batondb.verification.drivers.CqlPair.REPLICATION;
import static io.batondb.verification.drivers.CqlPair.execute;
import static io.batondb.verification.drivers.CqlPair.extendTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.AlreadyExistsException;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.servererrors.UnauthorizedException;
import io.batondb.cli.Polling;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keyspaces, tables and permissions. {@code session} is connected to the Standby. */
abstract class SchemaCases {
  private final CqlPair pair;
  private final CqlSession session;

  SchemaCases(CqlPair pair, CqlSession session) {
    this.pair = pair;
    this.session = session;
  }

  private static void waitUntil(Polling.Condition condition) throws Exception {
    assertThat(Polling.waitUntil(CqlPair.TIMEOUT, condition)).isTrue();
  }

  @Test
  void driverReadsTheSchemaThatItHasCreated() {
    execute(session, "CREATE KEYSPACE described" + REPLICATION);
    var result =
        execute(
            session,
            "CREATE TABLE described.scans (depot ascii, day date, at timestamp, id timeuuid, note text, "
                + "PRIMARY KEY ((depot, day), at, id)) WITH CLUSTERING ORDER BY (at DESC, id ASC) "
                + "AND default_time_to_live = 3600 AND compaction = {'class': 'TimeWindowCompactionStrategy'}");
    assertThat(result.getExecutionInfo().isSchemaInAgreement()).isTrue();
    assertThat(result.getExecutionInfo().getWarnings())
        .containsExactly("BatonDB ignores the table options [compaction]");
    assertThat(
            session
                .getMetadata()
                .getKeyspace("described")
                .orElseThrow()
                .getTable("scans")
                .orElseThrow()
                .describe(false))
        .contains(
            "PRIMARY KEY ((\"depot\", \"day\"), \"at\", \"id\")",
            "\"at\" DESC, \"id\" ASC",
            "default_time_to_live = 3600");
    assertThat(pair.runCommand("table describe described.scans --json"))
        .contains("depot,day", "1h");
  }

  @Test
  void driverLearnsOfATableThatACommandHasCreated() throws Exception {
    pair.runCommand("table create implied.events --columns id:text --partition-key id");
    waitUntil(() ->
        session
            .getMetadata()
            .getKeyspace("implied")
            .flatMap(keyspace -> keyspace.getTable("events"))
            .isPresent());
    pair.runCommand("table drop implied.events --confirm implied.events");
    waitUntil(() -> session.getMetadata().getKeyspace("implied").isEmpty());
  }

  @Test
  void tableInAKeyspaceServesEveryInterface(@TempDir Path location) throws Exception {
    execute(session, "CREATE KEYSPACE shop" + REPLICATION);
    execute(session, "CREATE TABLE shop.items (id text PRIMARY KEY, name text)");
    execute(session, "INSERT INTO shop.items (id, name) VALUES ('1', 'by-cql')");
    pair.runCommand("put shop.items id=2 name=by-command");
    Path third = pair.processes.getThirdClientConfigFile();
    pair.runCommand(
        third, "table create shop.items --columns id:text,name:text --partition-key id");
    pair.runCommand(third, "put shop.items id=3 name=by-link");
    waitUntil(() -> execute(session, "SELECT name FROM shop.items").all().size() == 3);
    assertThat(pair.fetchHttp("east-1", "/v1/tables/shop.items/rows/1")).contains("by-cql");

    pair.runCommand("backup start --to " + location);
    pair.runCommand("restore shop.items --from %s --as shop.restored".formatted(location));
    pair.runCommand("backup stop");
    assertThat(execute(session, "SELECT name FROM shop.restored").map(row -> row.getString(0)))
        .containsExactlyInAnyOrder("by-cql", "by-command", "by-link");
  }

  @Test
  void droppedKeyspaceIsInTheHistoryAndItsTablesCanBeRestored() {
    execute(session, "CREATE KEYSPACE doomed" + REPLICATION);
    assertThatThrownBy(() -> execute(session, "CREATE KEYSPACE doomed" + REPLICATION))
        .isInstanceOf(AlreadyExistsException.class);
    execute(session, "CREATE TABLE doomed.first (id int PRIMARY KEY)");
    execute(session, "CREATE TABLE doomed.second (id int PRIMARY KEY)");
    execute(session, "ALTER TABLE doomed.first ADD note text");
    execute(session, "INSERT INTO doomed.first (id) VALUES (7)");
    execute(session, "DROP KEYSPACE doomed");
    assertThatThrownBy(() -> execute(session, "USE doomed"))
        .isInstanceOf(InvalidQueryException.class);
    assertThat(pair.runCommand("history").lines().filter(line -> line.contains("doomed")))
        .hasSize(7)
        .allMatch(line -> line.contains(CqlPair.OPERATOR));

    pair.runCommand("table undrop doomed.first");
    assertThat(execute(session, "SELECT id FROM doomed.first").one().getInt(0)).isEqualTo(7);
  }

  @Test
  void preparedSelectFollowsANewColumnAndANewTable() {
    execute(session, "CREATE TABLE altered (id int PRIMARY KEY, z text)");
    PreparedStatement select =
        session.prepare(
            extendTimeout(SimpleStatement.newInstance("SELECT * FROM altered WHERE id = ?")));
    execute(session, "ALTER TABLE altered ADD (a int, b int)");
    execute(session, "INSERT INTO baton.altered (id, a, z) VALUES (1, 2, 'old')");
    assertThat(session.execute(select.bind(1)).one().getFormattedContents())
        .isEqualTo("[id:1, a:2, b:NULL, z:'old']");

    execute(session, "DROP TABLE altered");
    assertThatThrownBy(() -> session.execute(select.bind(1)))
        .isInstanceOf(InvalidQueryException.class);
    execute(session, "CREATE TABLE altered (id int PRIMARY KEY, z text)");
    execute(session, "INSERT INTO altered (id, z) VALUES (1, 'new')");
    assertThat(session.execute(select.bind(1)).one().getFormattedContents())
        .isEqualTo("[id:1, z:'new']");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE KEYSPACE bad WITH durable_writes = true | InvalidConfigurationInQueryException | replication
          CREATE KEYSPACE "a.b" WITH replication = {'class': 'x'} | InvalidQueryException | invalid keyspace name
          CREATE TABLE absent.t (id int PRIMARY KEY) | InvalidQueryException | absent
          CREATE TABLE system.t (id int PRIMARY KEY) | UnauthorizedException | system
          CREATE TABLE "a.b" (id int PRIMARY KEY) | InvalidConfigurationInQueryException | a.b
          CREATE TABLE t (id int PRIMARY KEY, id text) | InvalidQueryException | duplicate column
          CREATE TABLE t (id int, PRIMARY KEY (other)) | InvalidQueryException | other
          CREATE TABLE t (a int, b int, PRIMARY KEY ("a,b")) | InvalidQueryException | a,b
          CREATE TABLE t (a int, b int, PRIMARY KEY (a, b)) WITH CLUSTERING ORDER BY (a DESC) | InvalidQueryException | CLUSTERING
          CREATE TABLE t (id int PRIMARY KEY) WITH colour = 'red' | SyntaxError | colour
          CREATE TABLE t (id int PRIMARY KEY) WITH cdc = true | InvalidQueryException | cdc
          CREATE TABLE t (id int PRIMARY KEY) WITH default_time_to_live = -1 | InvalidConfigurationInQueryException | -1
          ALTER TABLE refusing ADD id text | InvalidQueryException | already exists
          ALTER TABLE refusing WITH default_time_to_live = 5 | InvalidQueryException | set-ttl
          DROP TABLE absent | InvalidQueryException | absent
          DROP KEYSPACE baton | InvalidQueryException | cannot be dropped
          INSERT INTO system.local (key) VALUES ('x') | UnauthorizedException | system
          SELECT absent FROM system.local | InvalidQueryException | absent
          """)
  void invalidStatementIsRefusedByName(String text, String exceptionName, String messagePart) {
    execute(session, "CREATE TABLE IF NOT EXISTS refusing (id int PRIMARY KEY)");
    assertThatThrownBy(() -> execute(session, text))
        .hasMessageContaining(messagePart)
        .satisfies(error -> assertThat(error.getClass().getSimpleName()).isEqualTo(exceptionName));
  }

  @Test
  void certificateDecidesWhatADriverMayDo() throws Exception {
    execute(session, "CREATE TABLE guarded (id int PRIMARY KEY)");
    String insert = "INSERT INTO guarded (id) VALUES (1)";
    String select = "SELECT id FROM guarded";
    try (CqlSession writer = pair.openSession("east-1", pair.issueCertificate("local:write"));
        CqlSession reader = pair.openSession("east-1", pair.issueCertificate("local:read"))) {
      assertUnauthorized(reader, insert, "write");
      assertUnauthorized(reader, "BEGIN BATCH " + insert + " APPLY BATCH", "write");
      assertUnauthorized(writer, insert + " IF NOT EXISTS", "read");
      assertUnauthorized(writer, select, "read");
      assertUnauthorized(writer, "DROP TABLE guarded", "admin");
      assertThat(execute(reader, select)).isEmpty();
      execute(writer, insert);
      assertThat(execute(reader, select)).hasSize(1);
    }
  }

  private static void assertUnauthorized(CqlSession caller, String text, String permission) {
    assertThatThrownBy(() -> execute(caller, text))
        .isInstanceOf(UnauthorizedException.class)
        .hasMessageContaining("permission=" + permission);
  }
}
