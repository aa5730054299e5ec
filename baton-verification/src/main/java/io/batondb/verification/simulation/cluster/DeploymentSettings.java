package io.batondb.verification.simulation.cluster;

import io.batondb.core.common.NodeSettings;
import io.batondb.raft.RaftSettings;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The shape of a simulated deployment.
 *
 * @param serverCount the servers of each cluster of the pair
 * @param siteDelay the one-way delay between two sites
 * @param highWatermarkBytes the unread bytes above which a connection is not writable
 */
public record DeploymentSettings(
    int serverCount,
    int partitionCount,
    int thirdServerCount,
    int thirdPartitionCount,
    Duration siteDelay,
    int highWatermarkBytes,
    NodeSettings node) {
  public static final DeploymentSettings DEFAULT =
      new DeploymentSettings(3, 4, 3, 2, Duration.ofMillis(35), 4 << 20, NodeSettings.DEFAULT);

  /** Returns random settings. Most limits are tiny, so that a short run reaches them. */
  public static DeploymentSettings drawSettings(EventQueue events) {
    int partitionCount = events.drawElement(List.of(1, 2, 2, 4, 4));
    RaftSettings defaults = RaftSettings.DEFAULT;
    var raft =
        new RaftSettings(
            defaults.heartbeatInterval(),
            defaults.minElectionTimeout(),
            defaults.maxElectionTimeout(),
            drawByteCount(events, 7, 12),
            drawByteCount(events, 12, 22));
    var node =
        new NodeSettings(
            raft,
            events.drawDuration(200, 30_000),
            drawByteCount(events, 8, 24),
            events.drawDuration(1, 20),
            drawByteCount(events, 7, 18),
            drawByteCount(events, 12, 23),
            events.drawChance(0.3) ? drawByteCount(events, 14, 17) : Long.MAX_VALUE,
            1 << 20,
            events.drawChance(0.4)
                ? events.drawDuration(2000, 8000)
                : NodeSettings.DEFAULT.rebuildDelay(),
            NodeSettings.DEFAULT.tombstoneGrace(),
            // snapshotBytesPerSecond scales with the window of a follower.
            (long) raft.maxInflightBytes() << 6,
            NodeSettings.DEFAULT.cursors());
    return new DeploymentSettings(
        events.drawElement(List.of(3, 3, 4, 5)),
        partitionCount,
        events.drawElement(List.of(1, 3)),
        events.drawElement(Stream.of(1, 2, 4).filter(count -> count != partitionCount).toList()),
        events.drawDuration(1, 60),
        drawByteCount(events, 13, 20),
        node);
  }

  private static int drawByteCount(EventQueue events, int minExponent, int maxExponent) {
    return 1 << events.getRandom().nextInt(minExponent, maxExponent + 1);
  }

  public DeploymentSettings withNode(NodeSettings next) {
    return new DeploymentSettings(
        serverCount,
        partitionCount,
        thirdServerCount,
        thirdPartitionCount,
        siteDelay,
        highWatermarkBytes,
        next);
  }

  public DeploymentSettings withServerCount(int count) {
    return new DeploymentSettings(
        count,
        partitionCount,
        thirdServerCount,
        thirdPartitionCount,
        siteDelay,
        highWatermarkBytes,
        node);
  }
}
