package io.batondb.core.control.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ServerChangesTest {
  @Test
  void addWithoutTheCqlAddressEndsADrainAndKeepsThatAddress() {
    List<ServerInfo> servers =
        IntStream.rangeClosed(1, 4)
            .mapToObj(id ->
                new ServerInfo(
                    id,
                    "east-" + id,
                    "east",
                    "zone",
                    "host" + id + ":7000",
                    "http://host" + id,
                    "host" + id + ":9042"))
            .toList();
    Topology draining =
        ServerChanges.drainServer(Placement.createTopology("pair", servers, 4), "east-4");
    assertThat(draining.drainingServerIds()).containsExactly(4);

    Topology ended = ServerChanges.addServer(draining, servers.getLast().withoutCqlAddress());

    assertThat(ended.drainingServerIds()).isEmpty();
    assertThat(ended.servers()).isEqualTo(servers);
  }
}
