package io.batondb.verification.simulation.workload;

import io.batondb.core.control.metadata.Documents;
import io.batondb.producer.Destination;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SideWorkload;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.workload.SideTableClient.Mutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/**
 * Pauses the deployment's inbound link, and from the moment that returns writes to a table that
 * both sides have. No such row may reach the pair before the link is resumed.
 */
public final class LinkPauseProbe implements SideWorkload {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(200);
  private static final int WRITE_COUNT = 20;

  private final SimulatedPair source;
  private final SideTableClient sourceClient;
  private final SideTableClient targetClient;
  private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(true);
  private boolean stopped;
  private int writeCount;
  private final List<LinkPauseProbe> otherProbes;
  private int startedResumeCount;
  private int completedResumeCount;

  /** The version of the links with which the pause has returned, or 0. */
  private long pausedVersion;

  public LinkPauseProbe(Deployment deployment) {
    source = deployment.getThirdCluster();
    sourceClient = new SideTableClient(deployment, source, Deployment.THIRD);
    targetClient =
        new SideTableClient(
            deployment, deployment.getPair(), Deployment.THIRD, sourceClient.getName());
    deployment
        .getPair()
        .addRowObserver((server, _, row) -> {
          if (targetClient.hasTable(row.tableId())
              && source.getRoleStore().getDocument(Documents.LINKS).version() == pausedVersion) {
            sourceClient.reportViolation(
                "server=%s applied %s, which was written after the pause had returned"
                    .formatted(server, row));
          }
        });
    otherProbes = new ArrayList<>(deployment.listSideWorkloads(LinkPauseProbe.class));
    otherProbes.forEach(other -> other.otherProbes.add(this));
    deployment.addSideWorkload(this);
  }

  /** Creates the table on both sides. */
  public CompletableFuture<?> prepareChange() {
    lastStep =
        CompletableFuture.allOf(
            sourceClient.createTable(Destination.ANY_SERVER),
            targetClient.createTable(Destination.ANY_SERVER));
    return lastStep;
  }

  /** Pauses the link through {@code destination}, writes for some seconds, and resumes it. */
  public CompletableFuture<?> startChange(Destination destination) {
    lastStep =
        lastStep
            .thenCompose(_ -> pauseLink(destination))
            .thenCompose(_ -> writeRows())
            .thenCompose(_ -> resumeLink());
    return lastStep;
  }

  /** The response to a retry has the current links, which another probe may have resumed. */
  private CompletableFuture<?> pauseLink(Destination destination) {
    int earlierResumeCount = sumOtherProbes(other -> other.completedResumeCount);
    return updateLink(destination, true)
        .thenAccept(links -> {
          if (Objects.requireNonNull(links.findLink(Deployment.LINK)).paused()) {
            pausedVersion = links.version();
          } else if (sumOtherProbes(other -> other.startedResumeCount) == earlierResumeCount) {
            sourceClient.reportViolation("a pause has returned the running links=" + links);
          }
        });
  }

  private CompletableFuture<?> resumeLink() {
    startedResumeCount++;
    return updateLink(Destination.ANY_SERVER, false).thenRun(() -> completedResumeCount++);
  }

  private int sumOtherProbes(ToIntFunction<LinkPauseProbe> getCount) {
    return otherProbes.stream().mapToInt(getCount).sum();
  }

  /** Returns whether the pause has returned a paused link, so that later rows are checked. */
  public boolean hasPausedLink() {
    return pausedVersion > 0;
  }

  /** Returns how many rows the source has acknowledged. */
  public int getWriteCount() {
    return writeCount;
  }

  private CompletableFuture<Boolean> writeRows() {
    return stopped || writeCount == WRITE_COUNT
        ? CompletableFuture.completedFuture(true)
        : sourceClient
            .writeRow(new Mutation(writeCount, sourceClient.getName() + "-" + writeCount))
            .thenCompose(_ -> {
              writeCount++;
              return sourceClient.startTimer(WRITE_INTERVAL);
            })
            .thenCompose(_ -> writeRows());
  }

  private CompletableFuture<InboundLinks> updateLink(Destination destination, boolean paused) {
    return sourceClient.callServer(
        destination,
        new AdminRequest.UpdateLink(Deployment.LINK, paused, null),
        InboundLinks.class);
  }

  @Override
  public CompletableFuture<?> stop() {
    stopped = true;
    return lastStep.handle((_, failure) -> failure == null);
  }

  /** A delayed duplicate of the pause may have followed the first resumption. */
  @Override
  public CompletableFuture<?> finish() {
    return sourceClient
        .dropTables()
        .thenCompose(_ -> targetClient.dropTables())
        .thenCompose(_ -> updateLink(Destination.ANY_SERVER, false));
  }
}
