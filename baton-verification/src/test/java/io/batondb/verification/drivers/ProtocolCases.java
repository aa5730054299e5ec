package io.batondb.verification.drivers;

import static io.batondb.verification.drivers.CqlPair.OPERATOR;
import static io.batondb.verification.drivers.CqlPair.encodeText;
import static io.batondb.verification.drivers.CqlPair.execute;
import static io.batondb.verification.drivers.RawConnection.HEADER_BYTES;
import static io.batondb.verification.drivers.RawConnection.LENGTH_OFFSET;
import static io.batondb.verification.drivers.RawConnection.encodeRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.Error;
import com.datastax.oss.protocol.internal.response.Supported;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import io.batondb.cli.Polling;
import io.batondb.protocol.Json;
import io.batondb.protocol.Receipt;
import io.batondb.verification.simulation.ExpectedFailure;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames, errors and the bounds of memory. The servers have a heap of 384 MiB. */
abstract class ProtocolCases {
  private static final int MUTATION_COUNT = 3000;
  private static final int OPCODE_OFFSET = 4;

  private final CqlPair pair;
  private final CqlSession session;

  ProtocolCases(CqlPair pair, CqlSession session) {
    this.pair = pair;
    this.session = session;
    execute(
        session,
        "CREATE TABLE IF NOT EXISTS framed (id text, step int, note text, PRIMARY KEY (id, step))");
  }

  private RawConnection openConnection() throws IOException {
    return pair.openConnection("east-1", OPERATOR).sendStartup();
  }

  private static void assertError(Message response, int code, String messagePart) {
    assertThat(response)
        .isInstanceOfSatisfying(
            Error.class,
            error -> {
              assertThat(error.message).contains(messagePart);
              assertThat(error.code).isEqualTo(code);
            });
  }

  private static QueryOptions createOptions(ByteBuffer... values) {
    return new QueryOptions(
        1, Arrays.asList(values), Map.of(), true, 10, null, 8, 1, null, Integer.MIN_VALUE);
  }

  private static byte[] prepareStatement(RawConnection connection, String text) throws IOException {
    return ((Prepared) connection.call(new Prepare(text))).preparedQueryId;
  }

  private double fetchUsedBytes(String resource) throws IOException, InterruptedException {
    double usedBytes = pair.fetchMetric("baton_resource_used{resource=\"" + resource + "\"}");
    assertThat(usedBytes)
        .isLessThanOrEqualTo(
            pair.fetchMetric("baton_resource_limit{resource=\"" + resource + "\"}"));
    return usedBytes;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5, 66, 0x84})
  void otherVersionIsRefused(int version) throws Exception {
    try (RawConnection connection = pair.openConnection("east-1", OPERATOR)) {
      byte[] frame = encodeRequest(Options.INSTANCE);
      frame[0] = (byte) version;
      assertError(
          connection.call(frame),
          ErrorCode.PROTOCOL_ERROR,
          "Invalid or unsupported protocol version");
      assertThatThrownBy(connection::readResponse).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void statementsNeedTlsAndAGrantInThePair() throws Exception {
    InetSocketAddress address = pair.getAddress("east-1");
    try (var plaintext = new RawConnection(new Socket(address.getAddress(), address.getPort()));
        RawConnection foreign =
            pair.openConnection("east-1", pair.issueCertificate("other:admin"))) {
      assertError(plaintext.call(new Startup()), ErrorCode.AUTH_ERROR, "requires TLS");
      assertError(foreign.call(new Startup()), ErrorCode.UNAUTHORIZED, "permission=monitor");
      for (RawConnection connection : List.of(plaintext, foreign)) {
        assertError(
            connection.call(new Query("SELECT * FROM system.local")),
            ErrorCode.PROTOCOL_ERROR,
            "STARTUP");
      }
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void everyMutatedFrameIsAnsweredWithoutAServerError(long seed) throws Exception {
    var random = new SplittableRandom(seed);
    try (RawConnection connection = openConnection()) {
      List<byte[]> frames = createValidFrames(connection);
      int protocolErrorCount = 0;
      for (int index = 0; index < MUTATION_COUNT; index++) {
        byte[] frame = mutateFrame(frames.get(random.nextInt(frames.size())), random);
        if (connection.call(frame) instanceof Error error) {
          assertThat(error.code)
              .as("index=%d: %s", index, error.message)
              .isNotEqualTo(ErrorCode.SERVER_ERROR);
          protocolErrorCount += error.code == ErrorCode.PROTOCOL_ERROR ? 1 : 0;
        }
      }
      assertThat(protocolErrorCount).isBetween(MUTATION_COUNT / 10, MUTATION_COUNT * 9 / 10);
      assertThat(connection.call(new Query("SELECT * FROM framed"))).isInstanceOf(Rows.class);
    }
    for (int index = 0; index < 20; index++) {
      try (RawConnection connection = pair.openConnection("east-1", OPERATOR)) {
        byte[] noise = new byte[random.nextInt(1, 100)];
        random.nextBytes(noise);
        noise[0] = 4;
        connection.socket().getOutputStream().write(noise);
      }
    }
    assertThat(fetchUsedBytes("cql_request_bytes")).isZero();
    assertThat(pair.fetchMetric("baton_cql_requests_total{outcome=\"server_error\"}")).isZero();
  }

  private static List<byte[]> createValidFrames(RawConnection connection) throws IOException {
    String insert = "INSERT INTO framed (id, step, note) VALUES (?, ?, ?)";
    String select = "SELECT * FROM framed WHERE id = ? AND step >= 0 LIMIT 5";
    byte[] insertId = prepareStatement(connection, insert);
    QueryOptions row = createOptions(encodeText("key"), ByteBuffer.allocate(4), null);
    return List.of(
            new Startup(),
            new Register(List.of("STATUS_CHANGE")),
            new Prepare(select),
            new Query(insert + " IF NOT EXISTS", row),
            new Query(
                "SELECT peer FROM system.peers WHERE rack IN (?, 'a') LIMIT 1",
                createOptions(encodeText("a"))),
            new Execute(insertId, row),
            new Execute(prepareStatement(connection, select), createOptions(encodeText("key"))),
            new Batch(
                (byte) 1,
                List.of(insertId, insert),
                List.of(row.positionalValues, row.positionalValues),
                1,
                8,
                1,
                null,
                Integer.MIN_VALUE))
        .stream()
        .map(RawConnection::encodeRequest)
        .toList();
  }

  /** Keeps the version, the stream and a true length, so that the connection stays usable. */
  private static byte[] mutateFrame(byte[] valid, SplittableRandom random) {
    byte[] frame =
        Arrays.copyOf(
            valid,
            random.nextInt(4) > 0 ? valid.length : random.nextInt(HEADER_BYTES, 2 * valid.length));
    for (int count = random.nextInt(1, 4); count > 0 && frame.length > HEADER_BYTES + 4; count--) {
      int offset = random.nextInt(HEADER_BYTES, frame.length - 4);
      switch (random.nextInt(10)) {
        case 0 -> frame[1] = (byte) random.nextInt();
        case 1 -> frame[OPCODE_OFFSET] = (byte) random.nextInt(-1, 17);
        case 2, 3 ->
            ByteBuffer.wrap(frame)
                .putInt(offset, new int[] {0, -1, -2, -3, Integer.MAX_VALUE}[random.nextInt(5)]);
        default -> frame[offset] ^= (byte) (1 << random.nextInt(8));
      }
    }
    return ByteBuffer.wrap(frame).putInt(LENGTH_OFFSET, frame.length - HEADER_BYTES).array();
  }

  @Test
  void oversizedFrameIsSkipped() throws Exception {
    try (RawConnection connection = openConnection()) {
      assertError(connection.call(new Query(" ".repeat(20 << 20))), ErrorCode.INVALID, "limit");
      assertThat(connection.call(Options.INSTANCE)).isInstanceOf(Supported.class);
    }
  }

  @Test
  void preparedStatementsAreBoundedAndHaveOneIdOnAllServers() throws Exception {
    try (RawConnection east = openConnection();
        RawConnection west = pair.openConnection("west-1", OPERATOR).sendStartup()) {
      String text = "SELECT note FROM framed WHERE id = 'evicted'";
      var request = new Execute(prepareStatement(west, text), createOptions());
      assertError(east.call(request), ErrorCode.UNPREPARED, "not prepared");
      prepareStatement(east, text);
      assertThat(east.call(request)).isInstanceOf(Rows.class);
      for (int index = 0; index < 100; index++) {
        prepareStatement(east, text + " ".repeat(10_000 + index));
      }
      assertThat(fetchUsedBytes("cql_prepared_bytes")).isPositive();
      assertError(east.call(request), ErrorCode.UNPREPARED, "not prepared");
    }
  }

  @Test
  void unfinishedFramesBeyondTheirBudgetCloseTheOldestConnections() throws Exception {
    byte[] frame = encodeRequest(new Query(" ".repeat(1 << 20)));
    var connections = new ArrayList<RawConnection>();
    try {
      for (int index = 0; index < 100; index++) {
        connections.add(openConnection());
        connections.getLast().socket().getOutputStream().write(frame, 0, frame.length - 1);
      }
      assertThat(fetchUsedBytes("cql_buffer_bytes")).isPositive();
      assertThatThrownBy(connections.getFirst()::readResponse).isInstanceOf(EOFException.class);
      assertThat(connections.getLast().call(new byte[1])).isInstanceOf(Error.class);
    } finally {
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
    assertThat(Polling.waitUntil(CqlPair.TIMEOUT, () -> fetchUsedBytes("cql_buffer_bytes") == 0))
        .isTrue();
  }

  @Test
  void writeReturnsItsReceiptOnRequest() {
    var insert =
        SimpleStatement.newInstance("INSERT INTO framed (id, step) VALUES ('receipt', 1)")
            .setCustomPayload(
                Map.of("baton-receipt", encodeText(""), "baton-timeout", encodeText("50s")));
    ByteBuffer receipt =
        session.execute(insert).getExecutionInfo().getIncomingPayload().get("baton-receipt");
    assertThat(
            Json.MAPPER
                .readValue(StandardCharsets.UTF_8.decode(receipt).toString(), Receipt.class)
                .epoch())
        .isEqualTo(1);
  }

  @Test
  void errorTellsAnUnknownOutcomeFromAWriteThatWasNotApplied() throws Exception {
    pair.processes.pause("east-1");
    assertThatThrownBy(() -> session.execute(createBriefInsert("unknown")))
        .isInstanceOf(WriteTimeoutException.class);
    pair.processes.kill("east-1");
    // The link between the sites reports the closed connection after its delay.
    Thread.sleep(1000);
    assertThatThrownBy(() -> session.execute(createBriefInsert("refused")))
        .isInstanceOfSatisfying(
            AllNodesFailedException.class,
            failure ->
                assertThat(failure.getAllErrors().values())
                    .allMatch(errors -> errors.getFirst() instanceof UnavailableException));
    pair.processes.start("east-1");
    execute(session, "INSERT INTO framed (id, step) VALUES ('refused', 2)");
    assertThat(
            execute(session, "SELECT step FROM framed WHERE id = 'refused'")
                .map(row -> row.getInt(0)))
        .containsExactly(2);
  }

  @Test
  void writeThatHasWaitedForAPausedServerIsNotApplied() throws Exception {
    try (CqlSession late = pair.openSession("east-1", OPERATOR)) {
      pair.processes.pause("east-1");
      var result = late.executeAsync(createBriefInsert("late")).toCompletableFuture();
      // Stands for a request that arrives only after the server has forgotten its pause.
      var following =
          late.executeAsync(CqlPair.extendTimeout(createBriefInsert("late"))).toCompletableFuture();
      Thread.sleep(1000);
      pair.processes.resume("east-1");
      assertThatThrownBy(result::join).hasMessageContaining("UnavailableException");
      assertThat(following).failsWithin(CqlPair.TIMEOUT);
    }
    assertThat(execute(session, "SELECT step FROM framed WHERE id = 'late'")).isEmpty();
  }

  @Test
  void writeThatIsDelayedBetweenServersDoesNotOverwriteALaterOne() throws Exception {
    String select = "SELECT note FROM framed WHERE id = 'delayed'";
    String insert = "INSERT INTO framed (id, step, note) VALUES ('delayed', 1, '%s')";
    execute(session, insert.formatted("first"));
    try (CqlSession east = pair.openSession("east-1", OPERATOR)) {
      pair.runLocalCommand("link east west --cut");
      try {
        var abandoned =
            createBriefInsert("delayed")
                .setQuery(insert.formatted("abandoned"))
                .setPositionalValues(List.of());
        assertThatThrownBy(() -> session.execute(abandoned))
            .isInstanceOf(WriteTimeoutException.class);
        execute(east, insert.formatted("later"));
      } finally {
        pair.runLocalCommand("link east west --heal");
      }
      // This write follows the abandoned one in its partition.
      execute(session, "INSERT INTO framed (id, step) VALUES ('delayed', 2)");
      assertThat(execute(east, select).one().getString(0)).isEqualTo("later");
    }
  }

  /** This is how a write arrives that was delayed between the driver and its server. */
  @Test
  @ExpectedFailure("the later write is overwritten")
  void writeWithAnEarlierTimestampOfTheDriverDoesNotOverwriteALaterOne() {
    var insert =
        SimpleStatement.newInstance("INSERT INTO framed (id, step, note) VALUES ('stamped', 1, ?)");
    long nowMicros = System.currentTimeMillis() * 1000;
    execute(session, "INSERT INTO framed (id, step, note) VALUES ('stamped', 1, 'later')");
    session.execute(
        CqlPair.extendTimeout(insert.setPositionalValues(List.of("abandoned")))
            .setQueryTimestamp(nowMicros - 60_000_000));
    assertThat(execute(session, "SELECT note FROM framed WHERE id = 'stamped'").one().getString(0))
        .as("the later write is overwritten")
        .isEqualTo("later");
  }

  private static SimpleStatement createBriefInsert(String id) {
    return SimpleStatement.newInstance("INSERT INTO framed (id, step) VALUES (?, 1)", id)
        .setCustomPayload(Map.of("baton-timeout", encodeText("900ms")));
  }
}
