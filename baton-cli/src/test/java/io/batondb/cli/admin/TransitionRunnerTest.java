package io.batondb.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.PairSession;
import io.batondb.core.control.topology.Placement;
import io.batondb.core.message.PeerMessages;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.schema.Catalog;
import io.batondb.transport.NettyRuntime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The role commands against a stub of a server whose copy of the role record makes east Active. */
@Timeout(120)
final class TransitionRunnerTest {
  private static final String PAIR = "orders";
  private static final Catalog CATALOG = new Catalog(PAIR, 1, 1, List.of());
  private static final RoleRecord ROLES =
      new RoleRecord(PAIR, PAIR, 1, 1, new TreeMap<>(Map.of("east", Role.ACTIVE)), null);

  @AutoClose
  private final NettyRuntime runtime =
      NettyRuntime.create("stub-server", PeerMessages.CODEC, 0, Map.of());

  private final String address = runtime.listenOnLoopback(new StubServer());
  private volatile boolean confirmsRoles;

  @ParameterizedTest
  @CsvSource({"true, 1, COMPLETED", "false, 1, NOT_STARTED", "true, 2, NOT_STARTED"})
  void targetIsAlreadyActiveOnlyInAConfirmedRecord(
      boolean confirmed, long expectedEpoch, RoleChange.Outcome expectedOutcome) throws Exception {
    confirmsRoles = confirmed;
    try (var session =
        new PairSession(
            new ClientConfig(List.of(address), Map.of()), PairSession.DEFAULT_TIMEOUT)) {
      RoleChange result =
          new TransitionRunner(session, _ -> {})
              .run(
                  TransitionRunner.createRequest(Transition.Kind.FAILOVER, "east", false),
                  expectedEpoch);

      assertThat(result.outcome()).isEqualTo(expectedOutcome);
    }
  }

  private final class StubServer implements ConnectionListener {
    @Override
    public void onMessage(Connection connection, Message message) {
      if (message instanceof Subscribe) {
        var server = new ServerInfo(1, "east-1", "east", "zone", address, "http://" + address);
        List.of(
                ROLES,
                Placement.createTopology(PAIR, List.of(server), 1),
                CATALOG,
                new LeaderUpdate(1, List.of()))
            .forEach(connection::send);
      } else if (message instanceof Envelope(_, Ping _)) {
        connection.send(message);
      } else if (message instanceof Envelope(long requestId, Message request)) {
        connection.send(
            new Envelope(
                requestId,
                confirmsRoles && request instanceof AdminRequest.GetCatalog
                    ? CATALOG
                    : new Failure(ErrorCode.CONFLICT, "refused")));
      }
    }

    @Override
    public void onClose(Connection connection) {}
  }
}
