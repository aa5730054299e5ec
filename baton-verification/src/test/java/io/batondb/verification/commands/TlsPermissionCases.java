package io.batondb.verification.commands;

import static io.batondb.verification.commands.TlsDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.cli.ExitStatus;
import io.batondb.client.BatonClient;
import io.batondb.core.message.DiskHistory;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.PeerMessages;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.Permission;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.CheckpointRead;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CutStateRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.GatewayStatus;
import io.batondb.protocol.message.InboundProducersRequest;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReplayCheckRequest;
import io.batondb.protocol.message.ReplayRequest;
import io.batondb.protocol.message.RowCondition;
import io.batondb.protocol.message.RowUpdate;
import io.batondb.protocol.message.SalvageRequest;
import io.batondb.protocol.message.SkipRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.RowTags;
import io.batondb.server.config.ServerConfig;
import io.batondb.transport.NettyRuntime;
import io.batondb.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What each permission allows on a server's two ports. {@link TlsTest} runs these. */
abstract class TlsPermissionCases {
  private static final ServerInfo ANY_SERVER =
      new ServerInfo(1, "any", "any", "any", "127.0.0.1:1", "http://127.0.0.1:1");
  private final TlsDeployment deployment;
  private final CommandRunner commands;
  private final ServerConfig server;

  TlsPermissionCases(TlsDeployment deployment) {
    this.deployment = deployment;
    commands = deployment.commands;
    server = deployment.readServerConfig("east-1");
  }

  /** Each request is invalid or harmless, so that it changes nothing where it is allowed. */
  private static Map<Message, Permission> listRequests() {
    var requests = new LinkedHashMap<Message, Permission>();
    int missingTable = 999;
    requests.put(new AdminRequest.GetStatus(), Permission.MONITOR);
    requests.put(
        new ReadRequest(0, 0, missingTable, Consistency.STALE, RowRange.ALL, 1), Permission.READ);
    requests.put(new SalvageRequest(0, missingTable, new byte[0], null), Permission.READ);
    requests.put(new LookupRequest(0, missingTable, List.of()), Permission.READ);
    requests.put(
        new CheckpointRead(0, 0, missingTable, RowRange.ALL, 1, true, false), Permission.READ);
    requests.put(createWrite(ProducerId.Kind.CLIENT, missingTable), Permission.WRITE);
    requests.put(createWrite(ProducerId.Kind.NAMED, missingTable), Permission.WRITE);
    requests.put(new SkipRequest(0, 1, 0, missingTable, new byte[0], 1, 1, 0), Permission.LOAD);
    requests.put(createWrite(ProducerId.Kind.LOAD, missingTable), Permission.LOAD);
    requests.put(createWrite(ProducerId.Kind.INBOUND, missingTable), Permission.LOAD);
    requests.put(new ReplayCheckRequest(0, missingTable, 0, List.of()), Permission.READ);
    requests.put(
        new ReplayRequest(createWrite(ProducerId.Kind.INBOUND, missingTable), 0, List.of()),
        Permission.LOAD);
    requests.put(new AdminRequest.OpenLoad(missingTable, "load", 1), Permission.LOAD);
    requests.put(new AdminRequest.DropTable(missingTable), Permission.ADMIN);
    requests.put(new AdminRequest.AbortTransition("missing"), Permission.ADMIN);
    requests.put(new AdminRequest.RemoveServer("missing", false), Permission.ADMIN);
    requests.put(
        createWrite(ProducerId.Kind.INBOUND, LostRow.getExportTableId(1)), Permission.SERVER);
    requests.put(new InboundProducersRequest(0, 0), Permission.LOAD);
    requests.put(new CutStateRequest(0, 0), Permission.SERVER);
    requests.put(new PeerMessage.DiskQuery("any", ANY_SERVER, 1), Permission.SERVER);
    return requests;
  }

  private static WriteRequest createWrite(ProducerId.Kind kind, int tableId) {
    return new WriteRequest(
        0, 1, 0, new Batch(new ProducerId(kind, 1, 1), 0, 0, 0, tableId, RowBlock.EMPTY));
  }

  /** Sends {@code message} to east-1, and returns the first answer. */
  private Message sendMessage(Path tlsDirectory, Lane lane, Message message) throws Exception {
    var answer = new CompletableFuture<Message>();
    try (var runtime =
        NettyRuntime.create(
            "test",
            PeerMessages.CODEC,
            0,
            Map.of(),
            TransportSecurity.create(tlsDirectory, false))) {
      var listener =
          new ConnectionListener() {
            @Override
            public void onMessage(Connection connection, Message received) {
              if (!(received instanceof GatewayStatus)) {
                answer.complete(received instanceof Envelope envelope ? envelope.body() : received);
              }
            }

            @Override
            public void onClose(Connection connection) {
              answer.completeExceptionally(new IOException("closed without an answer"));
            }
          };
      runtime
          .getScheduler()
          .execute(
              () -> runtime.getTransport().connect(server.address(), lane, listener).send(message));
      return answer.get(CommandRunner.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  private static boolean isForbidden(Message answer) {
    return answer instanceof Failure failure && failure.code() == ErrorCode.FORBIDDEN;
  }

  private static boolean isExpectedAllowed(Permission granted, Permission required) {
    return granted == required || granted == Permission.SERVER || required == Permission.MONITOR;
  }

  @ParameterizedTest
  @EnumSource(names = "ROLE_STORE", mode = EnumSource.Mode.EXCLUDE)
  void requestsNeedTheirPermission(Permission granted) throws Exception {
    Path tlsDirectory = deployment.issueCertificate(granted);
    for (Map.Entry<Message, Permission> request : listRequests().entrySet()) {
      for (Lane lane : List.of(Lane.CLIENT, Lane.GATEWAY)) {
        Message answer = sendMessage(tlsDirectory, lane, new Envelope(1, request.getKey()));
        assertThat(isForbidden(answer))
            .as("%s: %s", request.getKey(), answer)
            .isNotEqualTo(isExpectedAllowed(granted, request.getValue()));
      }
    }
  }

  @Test
  void conditionNeedsThePermissionToRead() throws Exception {
    Path tlsDirectory = deployment.issueCertificate(Permission.WRITE);
    Batch plain = createWrite(ProducerId.Kind.CLIENT, 999).batch();
    var ifAbsent = new RowCondition(RowCondition.Presence.ABSENT, RowTags.NONE, List.of());
    for (RowCondition condition : List.of(ifAbsent, RowCondition.ALWAYS)) {
      Batch batch =
          plain.withRows(
              BatchAttributes.NONE.withUpdates(List.of(new RowUpdate(condition, new BitSet()))),
              plain.rows());
      for (Lane lane : List.of(Lane.CLIENT, Lane.GATEWAY)) {
        Message answer =
            sendMessage(tlsDirectory, lane, new Envelope(1, new WriteRequest(0, 1, 0, batch)));
        assertThat(isForbidden(answer)).as("%s", answer).isEqualTo(condition.isRestrictive());
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "ROLE_STORE", mode = EnumSource.Mode.EXCLUDE)
  void httpRequestsNeedTheCallersPermission(Permission granted) throws Exception {
    Map<String, Permission> requests =
        new HashMap<>(
            Map.of(
                "GET /v1/status",
                Permission.MONITOR,
                "GET /metrics",
                Permission.MONITOR,
                "GET /v1/tables/missing/rows/a",
                Permission.READ,
                "GET /v1/tables/missing/%72ows",
                Permission.READ,
                "POST /v1/tables/missing/queries",
                Permission.READ,
                "POST /v1/tables/missing/rows",
                Permission.WRITE,
                "DELETE /v1/tables/missing/rows/a",
                Permission.WRITE,
                "PUT /v1/tables/missing/loads/a/chunks/1",
                Permission.LOAD,
                "PUT /v1/tables/missing",
                Permission.ADMIN,
                "DELETE /v1/status",
                Permission.ADMIN));
    requests.put("DELETE /v1/tables/missing/ranges/a", Permission.WRITE);
    TlsProbe probe = TlsProbe.create(deployment.issueCertificate(granted));
    TlsProbe anonymous = deployment.createProbe(null);
    for (Map.Entry<String, Permission> request : requests.entrySet()) {
      int status = probe.sendHttp(server.httpAddress(), request.getKey(), "");
      assertThat(status == 403)
          .as("%s: %d", request.getKey(), status)
          .isNotEqualTo(isExpectedAllowed(granted, request.getValue()));
      assertThat(status).isNotEqualTo(401);
      assertThat(anonymous.sendHttp(server.httpAddress(), request.getKey(), ""))
          .as(request.getKey())
          .isEqualTo(401);
    }
  }

  @Test
  void clientWithoutWritePermissionFailsAtOnce() {
    try (BatonClient client =
        BatonClient.builder()
            .seeds(server.address())
            .tlsDirectory(deployment.issueCertificate(Permission.READ))
            .timeout(CommandRunner.TIMEOUT)
            .build()) {
      assertThatThrownBy(() -> client.put("items", Map.of("id", "refused")))
          .isInstanceOfSatisfying(
              BatonException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.FORBIDDEN));
    }
  }

  @Test
  void thirdClusterPushesRowsButCannotPoseAsAReplica() throws Exception {
    String third = " --config " + deployment.local.getThirdClientConfigFile();
    commands.expectSuccess("table create linked " + TlsDeployment.TABLE_OPTIONS);
    commands.expectSuccess("table create linked " + TlsDeployment.TABLE_OPTIONS + third);
    commands.expectSuccess("put linked id=pushed" + third);
    waitUntil(
        "the row has arrived",
        () -> commands.run("get linked pushed").exitStatus() == ExitStatus.OK);

    Path thirdServer = deployment.getTlsDirectory("third-1");
    for (Lane lane : Lane.values()) {
      assertThat(
              sendMessage(
                  thirdServer,
                  lane,
                  new PeerMessage.Hello(
                      "any", 2, new DiskHistory(1, List.of()), 1, ANY_SERVER, null)))
          .as("lane=%s", lane)
          .matches(TlsPermissionCases::isForbidden);
    }
  }
}
