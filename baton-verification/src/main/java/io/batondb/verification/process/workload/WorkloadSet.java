package io.batondb.verification.process.workload;

import io.batondb.cli.local.Site;
import io.batondb.verification.process.ProcessDeployment;
import io.batondb.verification.process.RecordedTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The running workloads of one deployment. An error in any of them fails the next wait. */
public final class WorkloadSet {
  private static final int LIGHT_LOAD_ROW_COUNT = 500;
  private static final int HEAVY_LOAD_SECONDS = 5;

  /** The clients, the loaders and the third cluster's clients each run twice. */
  private static final int HEAVY_WORKLOAD_COUNT = 6;

  private final ProcessDeployment deployment;
  private final SplittableRandom random;
  private final List<BlockingWorkload> workloads = new ArrayList<>();
  private final List<BlockingWorkload> clients = new ArrayList<>();
  private @Nullable UpdateRace updateRace;
  private int createdCount;

  public WorkloadSet(ProcessDeployment deployment, long seed) {
    this.deployment = deployment;
    random = new SplittableRandom(seed);
  }

  /** Starts workloads on every path and in every site, and waits until each has written. */
  public void startAllPaths() throws IOException, InterruptedException {
    for (Site site : Site.values()) {
      startClient(site);
    }
    start(new HttpRowWorkload(deployment, createName("http"), random.split()));
    start(new HttpProducerWorkload(deployment, createName("producer"), random.split()));
    start(new HttpChunkWorkload(deployment, createName("chunks"), random.split()));
    start(
        new LoadCommandWorkload(
            deployment,
            deployment.getTables().getMain(),
            createName("load"),
            random.split(),
            Site.WEST,
            LIGHT_LOAD_ROW_COUNT,
            LIGHT_LOAD_ROW_COUNT));
    start(new ProbeWorkload(deployment, createName("probe"), random.split()));
    waitForProgress();
  }

  /**
   * Offers {@code rowsPerSecond} until the next audit, in equal parts from clients, loaders and the
   * inbound link.
   */
  public void startHeavyLoad(int rowsPerSecond) throws InterruptedException {
    RecordedTable table = deployment.getTables().startPeriod();
    int rate = Math.ceilDiv(rowsPerSecond, HEAVY_WORKLOAD_COUNT);
    for (Site site : List.of(Site.EAST, Site.WEST)) {
      start(
          new PipelinedClientWorkload(
              deployment, table, createName("heavy-client"), random.split(), site, rate));
      start(
          new PipelinedClientWorkload(
              deployment, table, createName("heavy-inbound"), random.split(), Site.THIRD, rate));
      start(
          new LoadCommandWorkload(
              deployment,
              table,
              createName("heavy-load"),
              random.split(),
              site,
              rate * HEAVY_LOAD_SECONDS,
              rate));
    }
  }

  /** Starts a Java client of the pair, or for the third site, one that feeds the inbound link. */
  public void startClient(Site site) {
    String name = createName(site + "-client");
    start(
        new JavaClientWorkload(
            deployment, name, random.split(), RecordingClient.create(deployment, site, name)));
    if (site != Site.THIRD) {
      clients.add(workloads.getLast());
    }
  }

  /** Starts a client in each site of the pair, whose conditional and partial writes race. */
  public void startUpdates() throws InterruptedException {
    if (updateRace == null) {
      updateRace = new UpdateRace(deployment);
    }
    for (Site site : List.of(Site.EAST, Site.WEST)) {
      start(updateRace.createWorkload(createName("updater"), random.split(), site));
    }
  }

  /** Checks the history of {@link #startUpdates}, after {@link #stop}. */
  public void verifyUpdates() throws IOException {
    Objects.requireNonNull(updateRace).verifyHistory();
  }

  private String createName(String kind) {
    return kind + "-" + createdCount++;
  }

  private void start(BlockingWorkload workload) {
    workloads.add(deployment.addResource(workload));
    workload.start();
  }

  /** Waits until every workload has had another write acknowledged. */
  public void waitForProgress() throws IOException, InterruptedException {
    waitForAcknowledgements(workloads, 1);
  }

  /** Waits until every Java client of the pair has had {@code count} more writes acknowledged. */
  public void waitForClientWrites(int count) throws IOException, InterruptedException {
    waitForAcknowledgements(clients, count);
  }

  private void waitForAcknowledgements(List<BlockingWorkload> selected, int count)
      throws IOException, InterruptedException {
    List<Long> startCounts =
        selected.stream().map(BlockingWorkload::getAcknowledgementCount).toList();
    for (int index = 0; index < selected.size(); index++) {
      BlockingWorkload workload = selected.get(index);
      long expectedCount = startCounts.get(index) + count;
      deployment.waitUntil(
          "workload=%s had %d acknowledgements".formatted(workload.name, expectedCount),
          () -> workload.getAcknowledgementCount() >= expectedCount);
    }
  }

  /** Lets every workload finish its current request, and waits until all have ended. */
  public void stop() throws IOException, InterruptedException {
    workloads.forEach(BlockingWorkload::stop);
    for (BlockingWorkload workload : workloads) {
      deployment.waitUntil("workload=" + workload.name + " had ended", workload::hasEnded);
    }
    workloads.clear();
    clients.clear();
  }
}
