package io.batondb.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.main.Main;
import io.batondb.core.control.topology.Placement;
import io.batondb.core.message.PeerMessages;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Readiness;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.schema.Catalog;
import io.batondb.transport.NettyRuntime;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code baton node} against a stub of a cluster whose fourth server is already drained. */
@Timeout(120)
final class NodeCommandTest {
  private static final String CLUSTER = "east";
  private static final String PAIR = "orders";
  private static final List<Integer> VOTER_IDS = List.of(1, 2, 3);

  @AutoClose
  private final NettyRuntime runtime =
      NettyRuntime.create("stub-server", PeerMessages.CODEC, 0, Map.of());

  private final List<AdminRequest> changes = new CopyOnWriteArrayList<>();
  private final List<ServerInfo> servers =
      IntStream.rangeClosed(1, 4).mapToObj(this::startServer).toList();

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"'', false", "--powered-off, true"})
  void removeDrainsFirstAndDeclaresPowerOffOnlyWithTheFlag(String flag, boolean poweredOff)
      throws IOException {
    Path config =
        Files.writeString(
            directory.resolve("client.yaml"), "seeds: [\"" + servers.getFirst().address() + "\"]");
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);

    int exitStatus =
        Main.execute(
            writer, writer, "node remove east-4 --config %s %s".formatted(config, flag).split(" "));

    assertThat(exitStatus).as("output=%s", output).isEqualTo(ExitStatus.OK);
    // The router may repeat a request.
    assertThat(changes.stream().distinct())
        .containsExactly(
            new AdminRequest.DrainServer("east-4"),
            new AdminRequest.RemoveServer("east-4", poweredOff));
  }

  private ServerInfo startServer(int id) {
    String address = runtime.listenOnLoopback(new StubServer(id));
    return new ServerInfo(id, "east-" + id, CLUSTER, "zone-" + id, address, "http://" + address);
  }

  private PairView createView() {
    Topology topology =
        Placement.createTopology(PAIR, servers, 1).withPlacement(CLUSTER, List.of(VOTER_IDS));
    var roles = new RoleRecord(PAIR, PAIR, 1, 1, new TreeMap<>(Map.of(CLUSTER, Role.ACTIVE)), null);
    return new PairView(
        roles.withGrantors(List.of(new RoleRecord.Grantors(CLUSTER, VOTER_IDS))),
        topology,
        new Catalog(PAIR, 1, 1, List.of()));
  }

  private static PairStatus createStatus() {
    var partition =
        new PairStatus.PartitionStatus(
            0, "east-1", 1, 1, 1, CLUSTER, false, null, null, null, 0, false, null, null, false,
            null, null, VOTER_IDS, VOTER_IDS, null);
    var cluster = new PairStatus.ClusterStatus(Role.ACTIVE, List.of(), List.of(partition));
    return new PairStatus(
        PAIR,
        PAIR,
        1,
        new TreeMap<>(Map.of(CLUSTER, cluster)),
        false,
        Readiness.READY,
        null,
        null,
        null,
        List.of(),
        List.of(),
        FailoverPolicy.MANUAL,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        0);
  }

  private final class StubServer implements ConnectionListener {
    private final int serverId;

    StubServer(int serverId) {
      this.serverId = serverId;
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (message instanceof Subscribe) {
        createView().forEachNewerDocument(0, 0, 0, connection::send);
        connection.send(new LeaderUpdate(serverId, List.of()));
      } else if (message instanceof Envelope(long requestId, Message request)) {
        connection.send(new Envelope(requestId, respondToRequest(request)));
      }
    }

    private Message respondToRequest(Message request) {
      return switch (request) {
        case AdminRequest.GetStatus _ -> new AdminRequest.StatusResponse(createStatus());
        case AdminRequest.GetChangeVersion _ -> new AdminRequest.ChangeVersion(0, true);
        case AdminRequest.GuardedChange guarded -> {
          changes.add(guarded.change());
          yield createView().topology();
        }
        default -> request;
      };
    }

    @Override
    public void onClose(Connection connection) {}
  }
}
