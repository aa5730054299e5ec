package io.batondb.core.control.disk;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.batondb.core.common.DiskIdentity;
import io.batondb.core.common.VoterExclusion;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.ControlEnvironment;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.DiskRun;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.cluster.ServerInfo;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a server last told the role store about its disk and its lease.
 *
 * @param durableSequence see {@link ServerLog#getDurableSequence}
 * @param timeMillis the server's agreed time, or 0 while it starts
 * @param renewalAgeMillis the time since the server last asked the role store for a lease; an older
 *     record has none, which reads as 0
 * @param runId see {@link DiskRun}; like {@code startCount}, 0 in an older record
 * @param earlierDisks how far the server's other disks had come, any of which may return
 * @param exclusions the voters whose messages the server ignores, on any disk and in later runs too
 */
public record ServerRecord(
    long diskId,
    long generation,
    long durableSequence,
    long timeMillis,
    long renewalAgeMillis,
    long runId,
    long startCount,
    List<DiskObservation> earlierDisks,
    List<VoterExclusion> exclusions) {
  public ServerRecord {
    earlierDisks = Objects.requireNonNullElse(earlierDisks, List.of());
    exclusions = Objects.requireNonNullElse(exclusions, List.of());
  }

  static ServerRecord create(
      DiskIdentity identity,
      List<DiskObservation> earlierDisks,
      List<VoterExclusion> exclusions,
      ControlEnvironment environment,
      long timeMillis,
      long renewalAgeMillis) {
    DiskRun run = identity.runs().getLast();
    return new ServerRecord(
        identity.diskId(),
        identity.generation(),
        environment.logStore().getDurableSequence(),
        timeMillis,
        renewalAgeMillis,
        run.id(),
        run.startCount(),
        earlierDisks,
        exclusions);
  }

  /**
   * Returns the record of a restored role store. It names no current disk, since the lost store may
   * have known runs after those of {@code observations}.
   */
  public static ServerRecord createRestored(long generation, List<DiskObservation> observations) {
    return new ServerRecord(
        0, generation, 0, 0, 0, 0, 0, DiskObservation.merge(observations), List.of());
  }

  /** Returns whether this is a result of {@link #createRestored}. */
  @JsonIgnore
  public boolean isRestored() {
    return diskId == 0;
  }

  /** Returns what the record says about every disk, the current one last. */
  public List<DiskObservation> listObservations() {
    var current = new DiskObservation(diskId, runId, startCount, durableSequence);
    return Stream.concat(earlierDisks.stream(), Stream.of(current)).toList();
  }

  /**
   * Passes the document of each of {@code servers} to {@code onRead}, or null if the store is
   * unreachable, and runs {@code onFinished} after the last one.
   */
  public static void readDocuments(
      RoleStore store,
      List<ServerInfo> servers,
      BiConsumer<ServerInfo, RoleStore.@Nullable Document> onRead,
      Runnable onFinished) {
    var pendingCount = new AtomicInteger(servers.size());
    for (ServerInfo server : servers) {
      store.read(
          Documents.getServerPath(server.id()),
          document -> {
            onRead.accept(server, document);
            if (pendingCount.decrementAndGet() == 0) {
              onFinished.run();
            }
          });
    }
  }
}
