package io.batondb.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.PairSession;
import io.batondb.cli.Polling;
import io.batondb.cli.admin.TransitionRunner;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.verification.process.CommandResult;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A pair that is set up as {@code docs/installation.md} says, from the release's sample files and
 * with TLS. Each machine 10.0.x.y of the samples is the loopback address 127.0.x.y, so it needs
 * Linux.
 */
final class Installation implements AutoCloseable {
  static final String TLS_DIRECTORY = "etc/certs/operator";

  private static final List<String> SAMPLE_PORTS =
      List.of("7000", "7001", "7443", "2181", "2888", "3888");
  private static final List<String> CLUSTERS = List.of("east", "west");
  private static final int NODES_PER_GROUP = 3;

  private final Release release;
  private final Path directory;
  private final PortRange ports = PortRange.reserve();
  private final List<Program> programs = new ArrayList<>();
  private String activeCluster = "east";

  Installation(Release release) throws IOException {
    this.release = release;
    directory = release.getWorkingDirectory();
  }

  void start() throws IOException, InterruptedException {
    Files.createDirectory(directory.resolve("etc"));
    release.runBaton("certs init --dir etc/certs");
    issueCertificate("operator --grant orders:read,write,load,admin");
    issueCertificate("tracker --grant orders:read,write");
    for (int id = 1; id <= NODES_PER_GROUP; id++) {
      startMember(id);
    }
    for (String cluster : CLUSTERS) {
      for (int number = 1; number <= NODES_PER_GROUP; number++) {
        startServer(cluster, number);
      }
    }
    installSample("client.yaml", "client.yaml", Map.of());
    installSample("pair.yaml", "pair.yaml", Map.of());
    release.runBaton("init --config etc/pair.yaml --expected-size 1GB --timeout 3m");
    waitUntilHealthy();
  }

  private void startMember(int id) throws IOException, InterruptedException {
    String name = "store-" + id;
    issueCertificate("%s --grant orders:role-store --host 127.0.%d.5".formatted(name, id));
    String file =
        installSample(
            "role-store.yaml",
            name + ".yaml",
            Map.of("\nid: 1", "\nid: " + id, "store-1", name, "/var/lib", name));
    CommandResult.execute(List.of("init", "--role-store", directory.resolve(file).toString()))
        .requireStatus(ExitStatus.OK);
    programs.add(release.startBaton("role-store --config " + file));
  }

  private void startServer(String cluster, int number) throws IOException {
    String name = cluster + "-" + number;
    String subnet = "0." + (CLUSTERS.indexOf(cluster) + 1);
    String host = subnet + ".1" + number;
    issueCertificate("%s --grant orders:server --host 127.%s,127.0.0.10".formatted(name, host));
    String file =
        installSample(
            "server.yaml",
            name + ".yaml",
            Map.of(
                "east-1", name,
                "0.1.11", host,
                "nearMembers: [10.0.1", "nearMembers: [10." + subnet,
                "/var/lib", name));
    programs.add(release.startBaton("server --config " + file));
  }

  /** Runs in this JVM, which saves a start for each certificate. */
  private void issueCertificate(String arguments) {
    var all = new ArrayList<>(List.of(("certs issue " + arguments).split(" ")));
    all.add("--dir=" + directory.resolve("etc/certs"));
    CommandResult.execute(all).requireStatus(ExitStatus.OK);
  }

  /** Starts HAProxy, and returns its URL. */
  String startBalancer() throws IOException {
    String file = installSample("haproxy.cfg", "haproxy.cfg", Map.of());
    programs.add(Program.start("haproxy", release.createCommand("haproxy -db -f " + file)));
    return "https://" + mapAddresses("10.0.0.10:7443");
  }

  /** Copies a sample file with {@code edits}, and returns the copy's relative path. */
  private String installSample(String sample, String name, Map<String, String> edits)
      throws IOException {
    String text = Files.readString(release.home().resolve("conf").resolve(sample));
    for (Map.Entry<String, String> edit : edits.entrySet()) {
      assertThat(text).contains(edit.getKey());
      text = text.replace(edit.getKey(), edit.getValue());
    }
    Path target = directory.resolve("etc").resolve(name);
    Files.writeString(target, mapAddresses(text).replace("/etc/baton", target.getParent() + ""));
    return "etc/" + name;
  }

  /** Replaces the addresses of the samples with those of this installation. */
  String mapAddresses(String text) {
    return Pattern.compile("10(\\.0\\.\\d+\\.\\d+):(\\d+)")
        .matcher(text)
        .replaceAll(
            match -> "127$1:" + (ports.getBasePort() + 1 + SAMPLE_PORTS.indexOf(match.group(2))));
  }

  PairSession openSession() {
    return new PairSession(
        ClientConfig.read(directory.resolve("etc/client.yaml")), Program.TIMEOUT);
  }

  private void waitUntilHealthy() throws IOException, InterruptedException {
    try (PairSession session = openSession()) {
      // A further status could fall into the return of a leadership to its preferred server.
      List<String> blockers =
          Polling.fetchUntil(
              Program.TIMEOUT, () -> session.getStatus().switchoverBlockers(), List::isEmpty);
      assertThat(blockers).isEmpty();
    }
  }

  /** Switches to the Standby, and returns the new epoch. */
  long switchOver() throws IOException, InterruptedException {
    waitUntilHealthy();
    String target = CLUSTERS.get(1 - CLUSTERS.indexOf(activeCluster));
    try (PairSession session = openSession()) {
      RoleChange change =
          new TransitionRunner(session, _ -> {})
              .run(
                  TransitionRunner.createSwitchover(
                      target, Program.TIMEOUT, Program.TIMEOUT, false));
      assertThat(change.outcome()).isEqualTo(RoleChange.Outcome.COMPLETED);
      activeCluster = target;
      return change.epoch();
    }
  }

  @Override
  public void close() throws IOException {
    programs.forEach(Program::close);
    ports.close();
  }
}
