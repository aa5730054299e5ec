package io.batondb.cli.local;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.proxy.ProxyConfig;
import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.server.config.PairConfig;
import io.batondb.server.config.RoleStoreAccess;
import io.batondb.server.config.RoleStoreConfig;
import io.batondb.server.config.ServerConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The processes, ports and configurations that follow from {@link LocalSettings}. Does no I/O.
 *
 * <p>Each site has an address map that replaces every address in another site with a port of the
 * link to that site.
 */
final class Layout {
  static final String HOST = "127.0.0.1";
  static final Path DATA_DIRECTORY = Path.of("data");

  static final String PAIR_NAME = "local";
  static final String THIRD_NAME = "local-third";
  static final String THIRD_STORE_NAME = "third-own-store";

  private static final String ROOT_PATH = "/baton";

  /** Other systems bind only 127.0.0.1 by default. */
  private static final boolean HAS_LOOPBACK_NETWORK = "Linux".equals(System.getProperty("os.name"));

  private final LocalSettings settings;
  private final List<PairConfig.Server> servers = new ArrayList<>();
  private final Map<Site, RoleStoreConfig.Member> pairMembers = new EnumMap<>(Site.class);
  private final RoleStoreConfig.Member thirdMember;
  private final Map<Site, Map<String, String>> addressMaps = new EnumMap<>(Site.class);
  private final List<ProcessPlan> processes = new ArrayList<>();
  private int lastPort;

  Layout(LocalSettings settings) {
    this.settings = settings;
    lastPort = settings.basePort();
    allocateServers();
    for (Site site : Site.values()) {
      pairMembers.put(site, allocateMember(site.ordinal() + 1));
    }
    thirdMember = allocateMember(1);
    List<ProcessPlan> links =
        List.of(
            planLink(Site.EAST, Site.WEST),
            planLink(Site.EAST, Site.THIRD),
            planLink(Site.WEST, Site.THIRD));
    allocateCqlAddresses();
    for (Site site : Site.values()) {
      getServers(site).forEach(server -> processes.add(planServer(site, server)));
    }
    pairMembers.forEach((site, member) ->
        processes.add(
            planMember(site + "-store", site, member, List.copyOf(pairMembers.values()))));
    processes.add(planMember(THIRD_STORE_NAME, Site.THIRD, thirdMember, List.of(thirdMember)));
    processes.addAll(links);
  }

  static String getLinkName(Site first, Site second) {
    if (first == second) {
      throw BatonException.invalid("a link needs two different sites, but both are %s", first);
    }
    return first.compareTo(second) < 0
        ? "link-" + first + "-" + second
        : getLinkName(second, first);
  }

  List<ProcessPlan> getProcesses() {
    return processes;
  }

  PairConfig createPairConfig(@Nullable Path tlsDirectory) {
    return new PairConfig(
        PAIR_NAME,
        Site.EAST.toString(),
        settings.partitionCount(),
        createAccess(Site.EAST),
        getPairServers(),
        getAddressMap(Site.EAST),
        tlsDirectory);
  }

  PairConfig createThirdConfig(@Nullable Path tlsDirectory) {
    return new PairConfig(
        THIRD_NAME,
        Site.THIRD.toString(),
        settings.getThirdPartitionCount(),
        createAccess(Site.THIRD),
        getServers(Site.THIRD),
        Map.of(),
        tlsDirectory);
  }

  /** Returns the configuration of a client of the pair that runs in {@code site}. */
  ClientConfig createClientConfig(Site site) {
    return new ClientConfig(getAddresses(getPairServers()), getAddressMap(site));
  }

  ClientConfig createThirdClientConfig() {
    return new ClientConfig(getAddresses(getServers(Site.THIRD)), Map.of());
  }

  private void allocateServers() {
    int totalCount = Stream.of(Site.values()).mapToInt(settings::getServerCount).sum();
    for (Site site : Site.values()) {
      for (int number = 1; number <= settings.getServerCount(site); number++) {
        int httpPort = ++lastPort;
        servers.add(
            new PairConfig.Server(
                site + "-" + number,
                site.toString(),
                null,
                formatAddress(httpPort + totalCount),
                formatAddress(httpPort)));
      }
    }
    lastPort += totalCount;
  }

  /**
   * The drivers for Go and Node.js tell servers apart only by their IP addresses, and expect one
   * port. These ports come last, so that the deployments of earlier releases keep their others.
   */
  private void allocateCqlAddresses() {
    int firstPort = ++lastPort;
    for (int index = 0; index < servers.size(); index++) {
      PairConfig.Server server = servers.get(index);
      String address =
          HAS_LOOPBACK_NETWORK
              ? "127.0.0." + (index + 1) + ":" + firstPort
              : formatAddress(firstPort + index);
      servers.set(
          index,
          new PairConfig.Server(
              server.name(),
              server.cluster(),
              server.zone(),
              server.address(),
              server.httpAddress(),
              address));
    }
  }

  private RoleStoreConfig.Member allocateMember(int id) {
    return new RoleStoreConfig.Member(
        id, formatAddress(++lastPort), formatAddress(++lastPort), formatAddress(++lastPort));
  }

  private ProcessPlan planLink(Site first, Site second) {
    var config =
        new ProxyConfig(++lastPort, allocateRoutes(first, second), allocateRoutes(second, first));
    List<Integer> ports = IntStream.rangeClosed(config.controlPort(), lastPort).boxed().toList();
    return new ProcessPlan(getLinkName(first, second), first, ProcessKind.LINK, config, ports);
  }

  private List<ProxyConfig.Route> allocateRoutes(Site source, Site target) {
    var addresses = new ArrayList<>(getMember(target).getAddresses());
    // Only third.yaml addresses the third cluster's servers, and that client is in their site.
    if (target != Site.THIRD) {
      addresses.addAll(getAddresses(getServers(target)));
    }
    var routes = new ArrayList<ProxyConfig.Route>();
    for (String address : addresses) {
      routes.add(new ProxyConfig.Route(++lastPort, parsePort(address)));
      getAddressMap(source).put(address, formatAddress(lastPort));
    }
    return routes;
  }

  private ProcessPlan planServer(Site site, PairConfig.Server server) {
    var config =
        new ServerConfig(
                server.name(),
                server.address(),
                server.httpAddress(),
                DATA_DIRECTORY,
                createAccess(site),
                getAddressMap(site),
                null)
            .withCqlAddress(server.cqlAddress())
            .withTlsDirectory(findTlsDirectory(server.name()));
    return new ProcessPlan(
        server.name(),
        site,
        ProcessKind.SERVER,
        config,
        List.of(parsePort(server.address()), parsePort(server.httpAddress())));
  }

  private ProcessPlan planMember(
      String name,
      Site site,
      RoleStoreConfig.Member member,
      List<RoleStoreConfig.Member> ensemble) {
    var config =
        new RoleStoreConfig(
            member.id(), ensemble, DATA_DIRECTORY, getAddressMap(site), findTlsDirectory(name));
    return new ProcessPlan(
        name,
        site,
        ProcessKind.ROLE_STORE,
        config,
        member.getAddresses().stream().map(Layout::parsePort).toList());
  }

  /** Returns a path relative to the directory of the process, or null without TLS. */
  private @Nullable Path findTlsDirectory(String processName) {
    return settings.tls() ? Path.of("..", LocalCertificates.DIRECTORY, processName) : null;
  }

  /** Returns the role store of the cluster in {@code site}. */
  private RoleStoreAccess createAccess(Site site) {
    if (site == Site.THIRD) {
      return new RoleStoreAccess(List.of(thirdMember.clientAddress()), List.of(), ROOT_PATH);
    }
    List<String> members =
        pairMembers.values().stream().map(RoleStoreConfig.Member::clientAddress).toList();
    return new RoleStoreAccess(members, List.of(getMember(site).clientAddress()), ROOT_PATH);
  }

  private RoleStoreConfig.Member getMember(Site site) {
    return Objects.requireNonNull(pairMembers.get(site));
  }

  private Map<String, String> getAddressMap(Site site) {
    return addressMaps.computeIfAbsent(site, _ -> new TreeMap<>());
  }

  private List<PairConfig.Server> getServers(Site site) {
    return servers.stream().filter(server -> server.cluster().equals(site.toString())).toList();
  }

  private List<PairConfig.Server> getPairServers() {
    return Stream.concat(getServers(Site.EAST).stream(), getServers(Site.WEST).stream()).toList();
  }

  private static List<String> getAddresses(List<PairConfig.Server> servers) {
    return servers.stream().map(PairConfig.Server::address).toList();
  }

  private static String formatAddress(int port) {
    return HOST + ":" + port;
  }

  private static int parsePort(String address) {
    return Address.parse("address", address).port();
  }
}
