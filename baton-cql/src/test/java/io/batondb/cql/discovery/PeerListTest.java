package io.batondb.cql.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.event.StatusChangeEvent;
import com.datastax.oss.protocol.internal.response.event.TopologyChangeEvent;
import io.batondb.protocol.Address;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.CqlNotice.State;
import io.batondb.protocol.schema.Catalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The servers of east have the lower ids, and the last byte of each address is its server's id. */
class PeerListTest {
  private static final long DELAY_NANOS = PeerList.CONNECT_DELAY.toNanos();

  private static PeerDirectory createDirectory(int clusterSize, int selfId, Role eastRole) {
    List<ServerInfo> servers =
        IntStream.rangeClosed(1, 2 * clusterSize)
            .mapToObj(id ->
                new ServerInfo(
                    id,
                    "s" + id,
                    id <= clusterSize ? "east" : "west",
                    "z" + id % 3,
                    "s:1",
                    "",
                    "127.0.0." + id + ":1"))
            .toList();
    Role westRole = eastRole == Role.ACTIVE ? Role.STANDBY : Role.ACTIVE;
    var roles =
        new RoleRecord(
            "pair", "pair", 1, 1, new TreeMap<>(Map.of("east", eastRole, "west", westRole)), null);
    var view =
        new PairView(
            roles,
            new Topology("pair", 1, 1, servers, new TreeMap<>()),
            new Catalog("pair", 1, 1, List.of()));
    var directory = new PeerDirectory(view, servers.get(selfId - 1));
    directory.setView(
        view,
        servers.stream()
            .collect(
                Collectors.toMap(
                    ServerInfo::cqlAddress,
                    server -> Address.parse("", server.cqlAddress()).resolve())));
    return directory;
  }

  private static PeerList createList(PeerDirectory directory, Driver driver, long clientHash) {
    return new PeerList(directory, driver, clientHash, new Address("127.0.0.1", 1).resolve(), 0);
  }

  private static List<Integer> listIds(PeerList list) {
    return list.listOtherPeers().stream().map(Peer::serverId).sorted().toList();
  }

  private static List<String> describeEvents(List<Event> events) {
    return events.stream()
        .map(event ->
            event instanceof TopologyChangeEvent change
                ? change.changeType + " " + change.address.getAddress().getAddress()[3]
                : ((StatusChangeEvent) event).changeType
                    + " "
                    + ((StatusChangeEvent) event).address.getAddress().getAddress()[3])
        .toList();
  }

  @Test
  void driversAreSpreadEvenlyOverTheClusterAndEachOverItsZones() {
    PeerDirectory first = createDirectory(40, 1, Role.ACTIVE);
    PeerDirectory second = createDirectory(40, 2, Role.ACTIVE);
    var driverCounts = new HashMap<Integer, Integer>();
    for (int index = 0; index < 4000; index++) {
      long clientHash = "10.0.%d.%d".formatted(index / 250, index % 250).hashCode();
      List<Peer> peers = first.selectPeers(clientHash);
      assertThat(peers)
          .isEqualTo(second.selectPeers(clientHash))
          .hasSize(PeerDirectory.SHOWN_COUNT);
      assertThat(peers).extracting(Peer::zone).doesNotHaveDuplicates();
      peers.forEach(peer -> driverCounts.merge(peer.serverId(), 1, Integer::sum));
    }
    assertThat(driverCounts)
        .hasSize(40)
        .allSatisfy((_, count) -> assertThat(count).isBetween(230, 370));
  }

  @Test
  void restartedServerLeavesTheListOfAJavaDriverAtOnceAndThatOfPythonOnceStopped() {
    PeerDirectory directory = createDirectory(3, 1, Role.ACTIVE);
    PeerList java = createList(directory, Driver.JAVA, 1);
    PeerList python = createList(directory, Driver.PYTHON, 1);

    directory.setState(2, State.STOPPING, DELAY_NANOS);
    assertThat(describeEvents(java.updatePeers(DELAY_NANOS))).containsExactly("REMOVED_NODE 2");
    assertThat(python.updatePeers(DELAY_NANOS)).isEmpty();

    directory.setState(2, State.STOPPED, 2 * DELAY_NANOS);
    assertThat(java.updatePeers(2 * DELAY_NANOS)).isEmpty();
    assertThat(describeEvents(python.updatePeers(2 * DELAY_NANOS)))
        .containsExactly("REMOVED_NODE 2");
    assertThat(describeEvents(createList(directory, Driver.GO, 1).listMissedEvents()))
        .containsExactly("REMOVED_NODE 2");

    directory.setState(2, State.RUNNING, 3 * DELAY_NANOS);
    for (PeerList list : List.of(java, python)) {
      assertThat(describeEvents(list.updatePeers(3 * DELAY_NANOS)))
          .containsExactly("NEW_NODE 2", "UP 2");
      assertThat(listIds(list)).containsExactly(2, 3);
    }
  }

  @Test
  void stoppingClusterIsWithdrawnOnlyAfterTheDriverCouldConnectToTheOther() {
    PeerDirectory directory = createDirectory(3, 1, Role.STANDBY);
    PeerList java = createList(directory, Driver.JAVA, 1);
    PeerList go = createList(directory, Driver.GO, 1);
    List.of(1, 2, 3).forEach(id -> directory.setState(id, State.STOPPING, DELAY_NANOS));

    for (PeerList list : List.of(java, go)) {
      list.updatePeers(DELAY_NANOS);
      list.updatePeers(2 * DELAY_NANOS - 1);
      assertThat(listIds(list)).containsExactly(2, 3, 4, 5, 6);
      assertThat(list.isSelfShown()).isTrue();
      list.updatePeers(2 * DELAY_NANOS);
    }
    assertThat(listIds(java)).containsExactly(4, 5, 6);
    assertThat(java.isSelfShown()).isFalse();
    assertThat(listIds(go))
        .as("with an alias for each stopping server")
        .containsExactly(1, 2, 2, 3, 3, 4, 5, 6);
  }

  @Test
  void pythonDriverThatMovesItsControlConnectionKeepsTheServersThatStillAnswerIt() {
    PeerDirectory west = createDirectory(3, 4, Role.STANDBY);
    west.setState(1, State.STOPPED, 0);
    assertThat(listIds(createList(west, Driver.PYTHON, 1)))
        .as("in a rolling restart")
        .containsExactly(5, 6);

    west.setState(2, State.STOPPING, 0);
    PeerList python = createList(west, Driver.PYTHON, 1);
    assertThat(python.updatePeers(DELAY_NANOS)).isEmpty();
    assertThat(listIds(python)).containsExactly(2, 3, 5, 6);
    assertThat(listIds(createList(west, Driver.JAVA, 1))).containsExactly(5, 6);

    west.setState(2, State.STOPPED, DELAY_NANOS);
    assertThat(describeEvents(python.updatePeers(DELAY_NANOS))).containsExactly("REMOVED_NODE 2");
  }

  @Test
  void offlineClusterShowsTheOther() {
    PeerList list = createList(createDirectory(3, 1, Role.OFFLINE), Driver.NODE, 1);
    assertThat(listIds(list)).containsExactly(4, 5, 6);
    assertThat(list.isSelfShown()).isFalse();
  }

  @Test
  void crashedServerIsReportedUpWhenItStarts() {
    PeerDirectory directory = createDirectory(3, 1, Role.ACTIVE);
    PeerList list = createList(directory, Driver.GO, 1);
    directory.setState(3, State.RUNNING, 1);
    assertThat(describeEvents(list.updatePeers(2))).containsExactly("UP 3");
    assertThat(list.updatePeers(3)).isEmpty();
  }

  @Test
  void serverIsShownAgainIfTheNoticeOfItsStartIsLost() {
    PeerDirectory directory = createDirectory(3, 1, Role.ACTIVE);
    directory.setState(2, State.STOPPED, 0);
    PeerList list = createList(directory, Driver.JAVA, 1);
    assertThat(listIds(list)).containsExactly(3);
    long nowNanos = PeerDirectory.NOTICE_LIFETIME.toNanos() + 1;
    directory.expireNotices(nowNanos);
    assertThat(describeEvents(list.updatePeers(nowNanos))).containsExactly("NEW_NODE 2", "UP 2");
  }
}
