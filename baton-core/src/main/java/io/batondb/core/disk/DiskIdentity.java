package io.batondb.core.disk;

import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.raft.LogStore;
import io.batondb.raft.LogWrite;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Says whose logs a disk holds. It is stored in the write-ahead log, so it is durable before any of
 * them.
 *
 * @param previousDiskId the disk that the role store listed for this server when this one was first
 *     used, or 0
 * @param generation see {@link Topology#generations}
 */
public record DiskIdentity(
    long diskId, long previousDiskId, long generation, SortedMap<Integer, Member> members) {
  private static final int GROUP_ID = 1 << 20;

  /** The replica of one partition. {@code founders} is empty unless it has founded the group. */
  public record Member(long id, List<Long> founders) {}

  static @Nullable DiskIdentity read(LogStore store) {
    byte[] state = store.getRecoveredLog(GROUP_ID).state();
    return state == null ? null : Json.decode(state, DiskIdentity.class);
  }

  public void write(LogStore store, Runnable onDurable) {
    store.write(new LogWrite(GROUP_ID, null, List.of(), Json.encode(this)), onDurable);
  }

  /**
   * Returns the identity of an empty disk. A server founds groups at most once per generation,
   * because it may have voted in them, and only with the placement that all founders use.
   */
  static DiskIdentity create(
      ServerInfo self, Topology topology, @Nullable ServerRecord previous, RandomGenerator random) {
    long generation = topology.getGeneration(self.cluster());
    var members = new TreeMap<Integer, Member>();
    if ((previous == null || previous.generation() < generation)
        && topology.version() == generation) {
      for (int partition : topology.getPartitions(self)) {
        members.put(
            partition,
            new Member(
                MemberIds.forFounder(self.id(), generation),
                topology.getReplicas(self.cluster(), partition).stream()
                    .map(id -> MemberIds.forFounder(id, generation))
                    .toList()));
      }
    }
    return new DiskIdentity(
        random.nextLong(1, Long.MAX_VALUE),
        previous == null ? 0 : previous.diskId(),
        generation,
        members);
  }

  /** Returns a copy with a new member for each of {@code partitions} that has none. */
  public DiskIdentity withPartitions(
      List<Integer> partitions, int serverId, RandomGenerator random) {
    var next = new TreeMap<>(members);
    partitions.forEach(partition ->
        next.computeIfAbsent(
            partition, key -> new Member(MemberIds.createRandom(serverId, random), List.of())));
    return new DiskIdentity(diskId, previousDiskId, generation, next);
  }
}
