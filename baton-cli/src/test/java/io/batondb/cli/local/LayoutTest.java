package io.batondb.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.proxy.ProxyConfig;
import io.batondb.protocol.Address;
import io.batondb.server.config.RoleStoreConfig;
import io.batondb.server.config.ServerConfig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LayoutTest {
  @ParameterizedTest(name = "servers={0}")
  @ValueSource(ints = {1, 3, 80})
  void portsAreDistinctAndNearTheBase(int serverCount) {
    var layout =
        new Layout(LocalSettings.DEFAULT.withServerCount(serverCount).withBasePort(14_000));
    assertThat(layout.getProcesses().stream().flatMap(plan -> plan.ports().stream()))
        .doesNotHaveDuplicates()
        .allMatch(port -> port > 14_000 && port < (serverCount <= 3 ? 14_100 : 15_000));
  }

  @Test
  void everyAddressInAnotherSiteIsDialedThroughTheLinkToIt() {
    var layout = new Layout(LocalSettings.DEFAULT);
    List<String> pairServers = layout.createClientConfig(Site.EAST).seeds();
    for (ProcessPlan plan : layout.getProcesses()) {
      if (plan.config() instanceof ServerConfig server) {
        assertRouted(layout, plan.site(), pairServers, server.addressMap());
        assertRouted(layout, plan.site(), server.roleStore().members(), server.addressMap());
      } else if (plan.config() instanceof RoleStoreConfig member) {
        member
            .members()
            .forEach(other ->
                assertRouted(layout, plan.site(), other.getAddresses(), member.addressMap()));
      }
    }
    for (Site site : Site.values()) {
      assertRouted(layout, site, pairServers, layout.createClientConfig(site).addressMap());
    }
  }

  @ParameterizedTest(name = "partitions={0}")
  @ValueSource(ints = {1, 2, 4, 16})
  void thirdClusterHasItsOwnStoreAndPartitionCount(int partitionCount) {
    var layout = new Layout(LocalSettings.DEFAULT.withPartitionCount(partitionCount));
    assertThat(layout.createThirdConfig(null).partitionCount()).isNotEqualTo(partitionCount);
    assertThat(layout.createThirdConfig(null).roleStore().members())
        .doesNotContainAnyElementsOf(layout.createPairConfig(null).roleStore().members());
  }

  @Test
  void roleStoreMembersAreSizedFromTheMachine() {
    assertThat(
            new JvmSizing(2, 2L << 30).createOptions(ProcessKind.ROLE_STORE, LocalSettings.DEFAULT))
        .contains("-Xmx256m");
    assertThat(
            new JvmSizing(2, 16L << 30)
                .createOptions(ProcessKind.ROLE_STORE, LocalSettings.DEFAULT))
        .contains("-Xmx1024m");
  }

  @Test
  void serversAreSizedFromTheMachine() {
    assertThat(new JvmSizing(2, 4L << 30).createOptions(ProcessKind.SERVER, LocalSettings.DEFAULT))
        .contains("-Xmx256m", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2");
    assertThat(
            new JvmSizing(32, 128L << 30).createOptions(ProcessKind.SERVER, LocalSettings.DEFAULT))
        .contains("-Xmx4096m", "-XX:+UseG1GC", "-XX:ActiveProcessorCount=10")
        .contains("-Dbatondb.memoryBytes=" + (128L << 30) / 9);
  }

  @Test
  void explicitCollectorReplacesTheDerivedOne() {
    LocalSettings settings = LocalSettings.DEFAULT.withJvmOptions(List.of("-XX:+UseZGC"));
    assertThat(new JvmSizing(32, 128L << 30).createOptions(ProcessKind.SERVER, settings))
        .filteredOn(option -> option.endsWith("GC"))
        .containsExactly("-XX:+UseZGC");
  }

  private static void assertRouted(
      Layout layout, Site source, List<String> addresses, Map<String, String> addressMap) {
    for (String address : addresses) {
      int targetPort = Address.parse("address", address).port();
      int dialedPort = Address.translate(address, addressMap).port();
      Site target = findOwner(layout, targetPort).site();
      if (target == source) {
        assertThat(dialedPort).isEqualTo(targetPort);
      } else {
        ProcessPlan link = findOwner(layout, dialedPort);
        var config = (ProxyConfig) link.config();
        assertThat(link.name()).isEqualTo(Layout.getLinkName(source, target));
        assertThat(link.site() == source ? config.forwardRoutes() : config.reverseRoutes())
            .contains(new ProxyConfig.Route(dialedPort, targetPort));
      }
    }
  }

  private static ProcessPlan findOwner(Layout layout, int port) {
    return layout.getProcesses().stream()
        .filter(plan -> plan.ports().contains(port))
        .findFirst()
        .orElseThrow();
  }
}
