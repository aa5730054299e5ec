package io.batondb.core.control.disk;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.common.RestartEvidence;
import io.batondb.core.common.RestartEvidence.LogCondition;
import io.batondb.core.common.VoterExclusion;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.port.ControlEnvironment;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the place of {@link DiskCheck} while the role store is unreachable, if the previous run has
 * left a {@link ResumeState}. Running servers of both clusters must confirm that run as the last.
 * The new run registers with the first update of its record.
 */
public final class ResumeCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResumeCheck.class);

  /** The role store gets this long to answer, before each query of the witnesses. */
  private static final Duration QUERY_DELAY = Duration.ofSeconds(1);

  private final ControlEnvironment environment;
  private final MetadataCache metadata;
  private final ResumeState state;
  private final DiskIdentity identity;
  private final Topology topology;
  private final RoleRecord roles;
  private final ServerInfo self;
  private final long runId;
  private final StartGuard guard;
  private final BiConsumer<ServerInfo, DiskRegistration> onPassed;
  private Phase phase = Phase.QUERYING;

  private enum Phase {
    QUERYING,
    CANCELLED,
    PASSED
  }

  private ResumeCheck(
      ControlEnvironment environment,
      MetadataCache metadata,
      ResumeState state,
      DiskIdentity identity,
      BiConsumer<ServerInfo, DiskRegistration> onPassed) {
    this.environment = environment;
    this.metadata = metadata;
    this.state = state;
    this.identity = identity;
    this.onPassed = onPassed;
    topology = state.decodeDocument(Documents.TOPOLOGY, Topology.class);
    roles = state.decodeDocument(Documents.ROLES, RoleRecord.class);
    self = Objects.requireNonNull(topology.findServer(identity.serverId()));
    runId = environment.scheduler().getRandom().nextLong(1, Long.MAX_VALUE);
    guard = new StartGuard(self, environment, () -> topology, runId);
  }

  /**
   * Returns the running check, or null unless the log is the one on which {@code serverName} has
   * stopped with this release. By the time of {@code onPassed}, {@code metadata} has a view.
   */
  public static @Nullable ResumeCheck tryStart(
      String serverName,
      ControlEnvironment environment,
      MetadataCache metadata,
      BiConsumer<ServerInfo, DiskRegistration> onPassed) {
    ServerLog log = environment.logStore();
    ResumeState state = ResumeState.read(log);
    DiskIdentity identity = state == null ? null : DiskIdentity.read(log);
    if (state == null
        || identity == null
        || identity.runs().getLast().id() != state.runId()
        || !state.release().equals(metadata.getRelease())
        || log.hasDroppedBatch()
        || log.hasRecoveredState(ServerLog.SUSPECTED_COPY_GROUP_ID)) {
      return null;
    }
    var check = new ResumeCheck(environment, metadata, state, identity, onPassed);
    if (!check.self.name().equals(serverName)) {
      return null;
    }
    check.scheduleQuery();
    return check;
  }

  public StartGuard getGuard() {
    return guard;
  }

  /** Leaves the start to the role store, and returns true, unless this check has passed. */
  public boolean tryCancel() {
    if (phase == Phase.QUERYING) {
      phase = Phase.CANCELLED;
      guard.cancelQuery();
    }
    return phase == Phase.CANCELLED;
  }

  private void scheduleQuery() {
    environment.scheduler().schedule(QUERY_DELAY, this::queryWitnesses);
  }

  private void queryWitnesses() {
    if (phase != Phase.QUERYING) {
      return;
    }
    WitnessQuery witnesses = guard.queryWitnesses();
    witnesses.whenFinished(() -> {
      if (phase == Phase.QUERYING && guard.permitsStart(witnesses, this::queryWitnesses)) {
        if (isConfirmed(witnesses)) {
          startRun(witnesses);
        } else {
          scheduleQuery();
        }
      }
    });
  }

  private boolean isConfirmed(WitnessQuery witnesses) {
    String otherCluster = roles.getPeer(self.cluster());
    boolean needsRemoteWitness =
        otherCluster != null && roles.getRole(otherCluster) != Role.OFFLINE;
    boolean needsLocalWitness = topology.getServers(self.cluster()).size() > 1;
    List<DiskObservation> observations = witnesses.getObservations();
    long startCount = identity.runs().getLast().startCount();
    return (witnesses.hasRemoteWitness() || !needsRemoteWitness)
        && (witnesses.hasLocalWitness() || !needsLocalWitness)
        && observations.stream().anyMatch(seen -> seen.runId() == state.runId())
        && observations.stream()
            .noneMatch(seen ->
                seen.startCount() > startCount
                    || identity.toHistory().isBehind(seen)
                    || (seen.diskId() == identity.diskId()
                        && seen.durableSequence() > environment.logStore().getDurableSequence()));
  }

  private void startRun(WitnessQuery witnesses) {
    phase = Phase.PASSED;
    LOGGER.warn("server={} starts without the role store, from its last documents", self.name());
    ServerLog log = environment.logStore();
    DiskIdentity started =
        identity.withRun(
            self.id(),
            DiskCheck.createRun(
                identity, witnesses.getObservations(), runId, log.getDurableSequence()));
    ResumeState.clear(log, /* keepsMarker= */ false);
    // No record confirms the marker, so the replicas compare their logs as after a crash.
    var evidence =
        new RestartEvidence(
            LogCondition.INTACT,
            DiskCheck.hadStandby(self, roles, log),
            /* unwitnessed= */ !witnesses.hasLocalWitness(),
            state.exclusions().stream().map(VoterExclusion::toKey).collect(Collectors.toSet()),
            Set.of(),
            Set.of());
    started.write(
        log,
        () -> {
          metadata.restoreDocuments(state.documents());
          onPassed.accept(self, DiskRegistration.resume(environment, started, evidence, state));
        });
  }
}
