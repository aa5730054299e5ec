package io.batondb.verification.process;

import io.batondb.cli.local.ProcessKind;
import io.batondb.cli.local.ProcessStatus;
import io.batondb.cli.local.Site;
import io.batondb.cli.proxy.NetworkConditions;
import io.batondb.protocol.cluster.PairStatus;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;

/** Injects faults into the processes and links of a deployment, and logs each one. */
public record Faults(ProcessDeployment deployment) {
  /** Sends SIGKILL. */
  public void kill(String... names) throws IOException, InterruptedException {
    deployment.logFault("killing " + List.of(names));
    deployment.getProcesses().kill(names);
  }

  /** Sends SIGTERM, and returns when the processes have exited. */
  public void stop(String... names) throws IOException, InterruptedException {
    deployment.logFault("stopping " + List.of(names));
    deployment.getProcesses().stop(names);
  }

  /** Returns the names of the servers in {@code site}. */
  public String[] listServers(Site site) throws IOException {
    return deployment.getProcesses().list().stream()
        .filter(process -> process.kind() == ProcessKind.SERVER && process.site() == site)
        .map(ProcessStatus::name)
        .toArray(String[]::new);
  }

  /** Waits until each of {@code names} has exited by itself. */
  public void waitForExit(String... names) throws IOException, InterruptedException {
    for (String name : names) {
      deployment.waitUntil(
          name + " had exited", () -> !deployment.getProcesses().getProcess(name).running());
    }
  }

  /** Cuts both links of {@code site}. */
  public void isolate(Site site) throws IOException, InterruptedException {
    for (Site other : Site.values()) {
      if (other != site) {
        setLink(site, other, link -> link.withCut(true));
      }
    }
  }

  /** Starts those of {@code names} that are not running. */
  public void start(String... names) throws IOException, InterruptedException {
    deployment.logEvent("starting " + List.of(names));
    deployment.getProcesses().start(names);
  }

  /** Sends SIGSTOP. */
  public void pause(String... names) throws IOException, InterruptedException {
    deployment.logFault("pausing " + List.of(names));
    deployment.getProcesses().pause(names);
  }

  /** Sends SIGCONT. */
  public void resume(String... names) throws IOException, InterruptedException {
    deployment.logEvent("resuming " + List.of(names));
    deployment.getProcesses().resume(names);
  }

  /** Changes the link between two sites, as in {@code link -> link.withCut(true)}. */
  public void setLink(Site first, Site second, UnaryOperator<NetworkConditions> change)
      throws IOException, InterruptedException {
    NetworkConditions settings = deployment.getProcesses().setLink(first, second, change);
    deployment.logFault("the link %s-%s has %s".formatted(first, second, settings));
  }

  /** Gives every link the settings that it started with. */
  public void healLinks() throws IOException, InterruptedException {
    var initial =
        new NetworkConditions(
            deployment.getProcesses().getSettings().roundTripTime(),
            NetworkConditions.UNLIMITED,
            false);
    setLink(Site.EAST, Site.WEST, _ -> initial);
    setLink(Site.EAST, Site.THIRD, _ -> initial);
    setLink(Site.WEST, Site.THIRD, _ -> initial);
  }

  /** Returns the name of the controller of {@code cluster}, once it has exactly one. */
  public String findController(String cluster) throws IOException, InterruptedException {
    PairStatus status =
        deployment.waitForStatus(
            "cluster=" + cluster + " had one controller",
            candidate -> listControllers(candidate, cluster).size() == 1);
    return listControllers(status, cluster).getFirst();
  }

  private static List<String> listControllers(PairStatus status, String cluster) {
    return status.getCluster(cluster).servers().stream()
        .filter(PairStatus.ServerStatus::controller)
        .map(PairStatus.ServerStatus::name)
        .toList();
  }

  /** Returns the name of the leader of {@code partition} in {@code cluster}, once it has one. */
  public String findLeader(String cluster, int partition) throws IOException, InterruptedException {
    return deployment
        .waitForStatus(
            "every partition of cluster=" + cluster + " had a leader",
            status ->
                status.getCluster(cluster).partitions().size()
                    == deployment.getTable().partitionCount())
        .getCluster(cluster)
        .partitions()
        .get(partition)
        .leader();
  }
}
