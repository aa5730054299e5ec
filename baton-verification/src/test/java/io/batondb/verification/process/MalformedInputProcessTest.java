package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.PairSession;
import io.batondb.client.Mutation;
import io.batondb.client.TableHandle;
import io.batondb.producer.Destination;
import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Release;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.verification.process.workload.HttpCaller;
import io.batondb.verification.simulation.workload.RowKey;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Malformed frames and rows get an error, enter no log, and stop no server. */
class MalformedInputProcessTest extends ProcessTestBase {
  /** That of a client without a version text; see docs/formats/wire.md. */
  private static final byte[] PREFACE =
      ByteBuffer.allocate(48)
          .put(new byte[] {'B', 'A', 'T', 'N', 0, 3})
          .putShort((short) Lane.CLIENT.ordinal())
          .putShort((short) Release.CURRENT.minLevel())
          .putShort((short) Release.CURRENT.maxLevel())
          .array();

  private static final int MUTATION_COUNT = 200;
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(new Column("id", ColumnType.BIGINT), new Column("note", ColumnType.TEXT)),
          "id",
          List.of());

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void serversSurviveMalformedFramesAndRowsUnderLoad() throws Exception {
    workloads.startAllPaths();
    // A mutated write may still be valid, so it goes to a table outside the history.
    deployment.getSession().call(client -> client.createTable("mutated", SCHEMA));
    TableHandle table = deployment.getSession().resolveTable("mutated");
    for (ServerInfo server : deployment.getServers()) {
      sendMalformedFrames(server);
      sendMutatedWrites(server, table);
      sendMalformedHttpRows(server);
    }
    sendMalformedBinaryRows();
    switchOver(WEST);
    commands.run("export mutated").requireStatus(ExitStatus.OK);
    finishAndAudit();
  }

  private void sendMalformedFrames(ServerInfo server) throws IOException {
    byte[] wrongChecksum = encodeFrame(new byte[16]);
    wrongChecksum[wrongChecksum.length - 1] = 1;
    byte[] hugeLength = ByteBuffer.allocate(8).putInt(Integer.MAX_VALUE).array();
    assertThat(exchangeFrame(server, PREFACE, wrongChecksum)).contains("checksum=");
    assertThat(exchangeFrame(server, PREFACE, hugeLength)).contains("exceeds limit=");
    exchangeFrame(server, drawBytes(64), new byte[0]);
    exchangeFrame(server, PREFACE, Arrays.copyOf(wrongChecksum, 12));
    for (int count = 0; count < MUTATION_COUNT; count++) {
      exchangeFrame(server, PREFACE, encodeFrame(drawBytes(random.nextInt(64))));
    }
  }

  /** The frames have correct checksums, so the decoder and admission see the mutations. */
  private void sendMutatedWrites(ServerInfo server, TableHandle table) throws IOException {
    for (long id = 0; id < MUTATION_COUNT; id++) {
      Mutation put = table.encodePut(Map.of("id", id, "note", "text"));
      ByteBuf buffer = Unpooled.buffer();
      MessageCodec.CLIENT.encode(
          new Envelope(1, createWrite(table, put.partition(), put.write().rows())), buffer);
      byte[] body = ByteBufUtil.getBytes(buffer);
      body[random.nextInt(body.length)] = (byte) random.nextInt();
      exchangeFrame(server, PREFACE, encodeFrame(body));
    }
  }

  private void sendMalformedHttpRows(ServerInfo server) throws InterruptedException {
    try (var http = new HttpCaller(deployment)) {
      for (String body :
          List.of(
              "{\"parcel\": \"p0\", \"hop\": 0, \"value\": ",
              "{\"parcel\": \"p0\", \"hop\": \"x\"}",
              "{\"parcel\": null, \"hop\": 0}",
              "{\"parcel\": \"" + "k".repeat(2000) + "\", \"hop\": 0}",
              "[".repeat(100_000))) {
        HttpCaller.Reply reply = http.send(server, "POST", "/rows", body);
        assertThat(reply.getError())
            .as("%s", reply)
            .isIn(
                server.cluster().equals(EAST)
                    ? List.of("INVALID_REQUEST", "TOO_LARGE")
                    : List.of("NOT_ACTIVE"));
      }
    }
  }

  /** The history lacks these rows, so the audit fails if one appears. */
  private void sendMalformedBinaryRows() {
    TableHandle table = deployment.getTable();
    byte[] key = table.codec().encodeKey(new RowKey("malformed", 0).toColumns());
    byte[] value =
        table.codec().encodeValue(Map.of("parcel", "malformed", "hop", 0L, "value", "v"));
    int partition = RowKeys.getPartition(key, 0, table.partitionCount());
    for (WriteRequest request :
        List.of(
            createWrite(table, partition, encodeRow(Arrays.copyOf(key, key.length - 1), value)),
            createWrite(table, partition, encodeRow(key, Arrays.copyOf(value, value.length - 1))),
            createWrite(table, partition ^ 1, encodeRow(key, value)))) {
      assertThatThrownBy(() -> sendToLeader(request))
          .isInstanceOfSatisfying(
              BatonException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST));
    }
  }

  private void sendToLeader(WriteRequest request) throws InterruptedException {
    PairSession.await(
        deployment
            .getSession()
            .send(
                Destination.OWNER_LEADER,
                _ -> request,
                WriteResponse.class,
                ProcessDeployment.TIMEOUT));
  }

  private static RowBlock encodeRow(byte[] key, byte[] value) {
    var rows = new RowBlock.Builder();
    rows.add(key, value, RowBlock.NO_VERSION);
    return rows.build();
  }

  private WriteRequest createWrite(TableHandle table, int partition, RowBlock rows) {
    ProducerId producer = ProducerId.forName("producer-" + random.nextLong());
    var batch = new Batch(producer, Batch.ANY_PREVIOUS, 1, 0, table.table().id(), rows);
    return new WriteRequest(partition, 1, table.catalogVersion(), batch);
  }

  private byte[] drawBytes(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] encodeFrame(byte[] body) {
    var checksum = new CRC32C();
    checksum.update(body);
    return ByteBuffer.allocate(8 + body.length)
        .putInt(body.length)
        .putInt((int) checksum.getValue())
        .put(body)
        .array();
  }

  /**
   * Sends the bytes on a new connection, and returns all that the server sends before it closes.
   */
  private static String exchangeFrame(ServerInfo server, byte[] preface, byte[] frame)
      throws IOException {
    try (var socket = new Socket()) {
      socket.connect(Address.parse("address", server.address()).resolve());
      socket.setSoTimeout((int) ProcessDeployment.TIMEOUT.toMillis());
      socket
          .getOutputStream()
          .write(
              ByteBuffer.allocate(preface.length + frame.length).put(preface).put(frame).array());
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }
}
