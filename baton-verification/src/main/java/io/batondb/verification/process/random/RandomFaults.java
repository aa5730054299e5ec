package io.batondb.verification.process.random;

import io.batondb.cli.local.Site;
import io.batondb.verification.process.Disk;
import io.batondb.verification.process.Faults;
import io.batondb.verification.process.ProcessDeployment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Injects random faults, and heals them all at once. Not thread-safe. */
final class RandomFaults {
  private static final List<String> ROLE_STORE_MEMBERS =
      List.of("east-store", "west-store", "third-store", "third-own-store");

  private final ProcessDeployment deployment;
  private final Faults faults;
  private final RandomGenerator random;
  private final Set<String> ended = new TreeSet<>();
  private final Set<String> paused = new TreeSet<>();

  RandomFaults(ProcessDeployment deployment, RandomGenerator random) {
    this.deployment = deployment;
    this.random = random;
    faults = new Faults(deployment);
  }

  /** Kills, pauses or stops servers or role store members, or degrades links. */
  void injectFault() throws IOException, InterruptedException {
    switch (random.nextInt(10)) {
      case 0, 1, 2, 3 -> disableProcesses(drawServer(drawElement(List.of(Site.values()))));
      case 4 -> disableProcesses(faults.listServers(drawElement(List.of(Site.values()))));
      case 5, 6 -> disableProcesses(drawElement(ROLE_STORE_MEMBERS));
      case 7 -> faults.isolate(drawElement(List.of(Site.values())));
      default -> degradeLink();
    }
  }

  /** Gives one server an empty, old or corrupt disk. Every other disk must be up to date. */
  void damageDisk() throws IOException, InterruptedException {
    String server = drawServer(random.nextBoolean() ? Site.EAST : Site.WEST);
    var disk = new Disk(deployment, server);
    faults.kill(server);
    switch (random.nextInt(4)) {
      case 0 -> disk.erase();
      case 1 -> disk.corrupt("log");
      case 2 -> disk.corrupt("rows");
      default -> {
        disk.createBackup();
        faults.start(server);
        deployment.waitUntilHealthy();
        sleepUpTo(Duration.ofSeconds(2));
        faults.kill(server);
        disk.restoreBackup();
      }
    }
    faults.start(server);
  }

  /** Lets {@code site} build an unreplicated tail, and then takes it away, or leaves it running. */
  void injectOutage(Site site) throws IOException, InterruptedException {
    faults.setLink(Site.EAST, Site.WEST, link -> link.withCut(true));
    sleepUpTo(Duration.ofSeconds(3));
    switch (random.nextInt(4)) {
      case 0 -> faults.isolate(site);
      case 1 -> deployment.logEvent("site=%s keeps its servers and the role store".formatted(site));
      default -> disableProcesses(faults.listServers(site));
    }
  }

  private void degradeLink() throws IOException, InterruptedException {
    Site first = random.nextBoolean() ? Site.EAST : Site.WEST;
    Site second = random.nextInt(3) == 0 ? Site.THIRD : RandomFaultRun.getPeer(first);
    int kind = random.nextInt(3);
    long bitsPerSecond = random.nextLong(100_000, 2_000_000);
    Duration roundTripTime = Duration.ofMillis(random.nextInt(200, 2000));
    faults.setLink(
        first,
        second,
        link ->
            switch (kind) {
              case 0 -> link.withCut(true);
              case 1 -> link.withBitsPerSecond(bitsPerSecond);
              default -> link.withRoundTripTime(roundTripTime);
            });
  }

  private void disableProcesses(String... candidates) throws IOException, InterruptedException {
    String[] names =
        Stream.of(candidates)
            .filter(name -> !ended.contains(name) && !paused.contains(name))
            .toArray(String[]::new);
    deployment.requireRunningExcept(ended);
    int kind = random.nextInt(5);
    (kind < 2 ? paused : ended).addAll(List.of(names));
    switch (kind) {
      case 0, 1 -> faults.pause(names);
      case 2, 3 -> faults.kill(names);
      default -> faults.stop(names);
    }
  }

  void healAll() throws IOException, InterruptedException {
    deployment.requireRunningExcept(ended);
    faults.resume(paused.toArray(String[]::new));
    faults.healLinks();
    faults.start(ended.toArray(String[]::new));
    paused.clear();
    ended.clear();
  }

  void sleepUpTo(Duration maxDuration) throws InterruptedException {
    Thread.sleep(random.nextLong(maxDuration.toMillis()));
  }

  private String drawServer(Site site) throws IOException {
    return drawElement(List.of(faults.listServers(site)));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
