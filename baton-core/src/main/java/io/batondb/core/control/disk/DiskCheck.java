package io.batondb.core.control.disk;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.common.RestartEvidence;
import io.batondb.core.common.RestartEvidence.LogCondition;
import io.batondb.core.common.VoterExclusion;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.port.ControlEnvironment;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.DiskHistory;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.DiskRun;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides at start-up whether the disk has everything that its Raft members have ever synced, since
 * Raft's safety rests on a member never forgetting. Any other disk keeps its data under new member
 * ids. The check ends by registering the run, which supersedes every earlier one.
 */
public final class DiskCheck {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final ServerInfo self;
  private final ControlEnvironment environment;
  private final MetadataCache metadata;
  private final Consumer<DiskRegistration> onPassed;
  private final RandomGenerator random;
  private final long runId;
  private final StartGuard guard;
  private final long recoveredSequence;
  private final long startSequence;

  private @Nullable DiskIdentity identity;
  private @Nullable RestartEvidence evidence;

  /** By the time of {@code onPassed}, the server's view has been confirmed by a transaction. */
  public DiskCheck(
      ServerInfo self,
      ControlEnvironment environment,
      MetadataCache metadata,
      Consumer<DiskRegistration> onPassed) {
    this.self = self;
    this.environment = environment;
    this.metadata = metadata;
    this.onPassed = onPassed;

    random = environment.scheduler().getRandom();
    runId = random.nextLong(1, Long.MAX_VALUE);
    guard = new StartGuard(self, environment, metadata::getTopology, runId);
    ServerLog log = environment.logStore();
    recoveredSequence = log.getDurableSequence();
    // The members recover a dropped batch from their peers, so it does not make the disk an old
    // one.
    startSequence = recoveredSequence + (log.hasDroppedBatch() ? 1 : 0);
    identity = DiskIdentity.read(environment.logStore());
  }

  /** Asks the role store and the other servers at the same time. */
  public void start() {
    if (!environment.roleStore().isConnected()) {
      scheduleRetry();
      return;
    }
    PairView view = metadata.getView();
    WitnessQuery witnesses = guard.queryWitnesses();
    readRecord(
        view,
        document ->
            readClusterRecords(
                view.topology(),
                document,
                records ->
                    witnesses.whenFinished(() -> {
                      if (guard.permitsStart(witnesses, this::start)) {
                        checkDisk(view.topology(), document, records, witnesses);
                      }
                    })));
  }

  public StartGuard getGuard() {
    return guard;
  }

  private void readRecord(PairView view, Consumer<RoleStore.Document> onRead) {
    var checks =
        List.<RoleStore.Operation>of(
            new RoleStore.Check(Documents.ROLES, view.roles().version()),
            new RoleStore.Check(Documents.TOPOLOGY, view.topology().version()),
            // An inbound link releases the log of a table that it does not find in both catalogs.
            new RoleStore.Check(Documents.CATALOG, view.catalog().version()));
    commitOrRetry(
        checks,
        () ->
            environment
                .roleStore()
                .read(
                    Documents.getServerPath(self.id()),
                    document -> {
                      if (document == null) {
                        scheduleRetry();
                      } else {
                        onRead.accept(document);
                      }
                    }));
  }

  private void readClusterRecords(
      Topology topology, RoleStore.Document ownRecord, Consumer<ClusterRecords> onRead) {
    if (ownRecord.version() == 0) {
      // A first start has nothing to prove.
      onRead.accept(new ClusterRecords());
      return;
    }
    ClusterRecords.readRecords(
        environment.roleStore(),
        topology.getServers(self.cluster()),
        records -> {
          if (records == null) {
            scheduleRetry();
          } else {
            onRead.accept(records);
          }
        });
  }

  private void commitOrRetry(List<RoleStore.Operation> operations, Runnable onCommitted) {
    environment
        .roleStore()
        .commit(
            operations,
            outcome -> {
              if (outcome == RoleStore.Outcome.COMMITTED) {
                onCommitted.run();
              } else {
                scheduleRetry();
              }
            });
  }

  private void scheduleRetry() {
    environment.scheduler().schedule(RETRY_DELAY, this::start);
  }

  private void checkDisk(
      Topology topology,
      RoleStore.Document document,
      ClusterRecords records,
      WitnessQuery witnesses) {
    String fault = identity == null ? null : findDiscardReason(topology, identity);
    if (identity == null && environment.hasStoredRows().getAsBoolean()) {
      fault = "the disk has rows, but no log";
    }
    if (fault != null) {
      environment.disk().quarantineAndRestart(fault);
      return;
    }
    ServerRecord record =
        document.version() == 0 ? null : Json.decode(document.data(), ServerRecord.class);
    List<DiskObservation> observations =
        Stream.concat(
                witnesses.getObservations().stream(),
                record == null ? Stream.of() : record.listObservations().stream())
            .toList();
    DiskIdentity found =
        identity != null
            ? identity
            : DiskIdentity.create(
                self, topology, record == null ? -1 : record.generation(), random);
    DiskIdentity started =
        found.withRun(self.id(), createRun(found, observations, runId, startSequence));
    String reason = findDistrustReason(started, record, observations);
    DiskIdentity current = reason == null ? started : started.withRenewedDisk(reason, random);
    identity = current;
    var earlierDisks = new ArrayList<>(observations);
    earlierDisks.removeIf(observation -> observation.diskId() == current.diskId());
    List<VoterExclusion> exclusions = record == null ? List.of() : record.exclusions();
    // A partition's only replica has no other server that would have stored a resumed run.
    boolean hasFinalStop =
        !ResumeState.isStored(environment.logStore())
            || topology.getReplicas(self.cluster(), 0).size() > 1;
    // An earlier attempt of this run may have replaced the record of the previous run.
    RestartEvidence proven =
        evidence != null && record != null && record.runId() == runId
            ? evidence
            : records.createEvidence(
                current,
                observations,
                exclusions,
                environment.logStore(),
                recoveredSequence,
                hadStandby(self, metadata.getRoles(), environment.logStore()),
                hasFinalStop,
                witnesses);
    evidence = proven;
    storeCondition(proven.condition());
    ResumeState.clear(environment.logStore(), /* keepsMarker= */ hasFinalStop);
    // The run is durable before any witness can observe it.
    current.write(
        environment.logStore(),
        () -> register(current, DiskObservation.merge(earlierDisks), exclusions, proven, document));
  }

  /**
   * The registration replaces the record from which {@code condition} follows, so the log keeps it
   * until the replicas have.
   */
  private void storeCondition(LogCondition condition) {
    ServerLog log = environment.logStore();
    if (!log.hasRecoveredState(DiskIdentity.GROUP_ID)) {
      return;
    }
    if (condition == LogCondition.DAMAGED) {
      log.writeState(ServerLog.DROPPED_BATCH_GROUP_ID, ServerLog.BATCH_DAMAGED);
    } else if (condition == LogCondition.SUSPECT) {
      log.writeFlag(ServerLog.SUSPECTED_COPY_GROUP_ID, true);
    }
  }

  /** A Standby that was taken Offline after the previous run may still have that run's writes. */
  static boolean hadStandby(ServerInfo self, RoleRecord roles, ServerLog log) {
    return roles.hasStandby(self.cluster())
        || (roles.getOwner().equals(self.cluster())
            && log.hasRecoveredState(ServerLog.STANDBY_GROUP_ID));
  }

  static DiskRun createRun(
      DiskIdentity disk, List<DiskObservation> observations, long runId, long startSequence) {
    long lastStartCount =
        Stream.concat(
                observations.stream().map(DiskObservation::startCount),
                disk.runs().stream().map(DiskRun::startCount))
            .reduce(0L, Math::max);
    return new DiskRun(runId, lastStartCount + 1, startSequence);
  }

  private void register(
      DiskIdentity current,
      List<DiskObservation> earlierDisks,
      List<VoterExclusion> exclusions,
      RestartEvidence proven,
      RoleStore.Document document) {
    var record = ServerRecord.create(current, earlierDisks, exclusions, environment, 0, 0);
    commitOrRetry(
        List.of(Documents.put(document.path(), document.version(), record)),
        () ->
            onPassed.accept(
                new DiskRegistration(
                    environment,
                    current,
                    earlierDisks,
                    exclusions,
                    proven,
                    document.path(),
                    document.version() + 1)));
  }

  /**
   * Returns by which command the operator has given up the data on {@code disk}, or null.
   *
   * @throws BatonException if another server of the pair needs the disk
   */
  private @Nullable String findDiscardReason(Topology topology, DiskIdentity disk) {
    int ownerId = disk.findOwnerId();
    if (ownerId != 0 && ownerId != self.id()) {
      ServerInfo owner = topology.findServer(ownerId);
      if (owner != null) {
        throw BatonException.invalid(
            "the log in the data directory belongs to server=%s, not to name=%s; nothing has been changed, so give each server its own disk and start them again",
            owner.name(), self.name());
      }
      return "the disk belongs to the removed serverId=" + ownerId;
    }
    return disk.generation() < topology.getGeneration(self.cluster())
        ? "the data of cluster=" + self.cluster() + " has been discarded"
        : null;
  }

  /** Returns why the members on {@code disk} may have forgotten something, or null. */
  private static @Nullable String findDistrustReason(
      DiskIdentity disk, @Nullable ServerRecord record, List<DiskObservation> observations) {
    DiskHistory history = disk.toHistory();
    for (DiskObservation observation : observations) {
      if (history.isBehind(observation)) {
        return history.describeLoss(observation);
      }
    }
    boolean isFirstDisk = record == null || record.generation() < disk.generation();
    if (isFirstDisk || observations.stream().anyMatch(other -> other.diskId() == disk.diskId())) {
      return null;
    }
    if (record != null && record.isRestored() && !disk.members().isEmpty()) {
      // As after a crash, the members vote only once their groups have confirmed their logs.
      return null;
    }
    return Objects.requireNonNullElse(
        disk.distrustReason(),
        disk.members().isEmpty()
            ? "the data directory was empty at start-up, although the server has run before"
            : "the disk is none of those that the server has recently used");
  }
}
