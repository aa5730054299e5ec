package io.batondb.core.control.disk;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.common.IdentityStore;
import io.batondb.core.common.RestartEvidence;
import io.batondb.core.common.VoterExclusion;
import io.batondb.core.control.metadata.CachedDocument;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.port.ControlEnvironment;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.DiskHistory;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.DiskRun;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a running server's {@link DiskIdentity} and {@link ServerRecord} up to date. Each update of
 * the record is a compare-and-set, so it is newer than every lease renewal that has committed, and
 * a run that another process has superseded cannot renew its lease here.
 */
public final class DiskRegistration implements IdentityStore {
  /** Longer than a lease, so a server that has one after this time has it from the grantors. */
  private static final long STALE_RECORD_MILLIS = 6000;

  private final ControlEnvironment environment;
  private final String path;
  private final RestartEvidence evidence;
  private final VoterExclusions exclusions;
  private final ResumedRuns resumedRuns;
  private DiskIdentity identity;
  private List<DiskObservation> earlierDisks;
  private LongSupplier timeSource = () -> 0;
  private long version;
  private boolean updating;
  private boolean updateDue;
  private long committedAtMillis;
  private boolean markedStale;

  /** Whether this run has started from a {@link ResumeState}, and has no record yet. */
  private boolean unregistered;

  /** The role version whose grantors give this server its lease, or 0 while it has none. */
  private long leaseRoleVersion;

  /** Whether the {@link ResumeState} is written, so that the record and the mark must stay. */
  private boolean stopped;

  /** An earlier run may have renewed its lease until this one started. */
  private long renewedAtMillis;

  DiskRegistration(
      ControlEnvironment environment,
      DiskIdentity identity,
      List<DiskObservation> earlierDisks,
      List<VoterExclusion> storedExclusions,
      RestartEvidence evidence,
      String path,
      long version) {
    this.earlierDisks = earlierDisks;
    exclusions = new VoterExclusions(environment.logStore(), storedExclusions);
    resumedRuns = new ResumedRuns(environment.logStore());
    this.evidence = evidence;
    this.environment = environment;
    this.identity = identity;
    this.path = path;
    this.version = version;
    renewedAtMillis = environment.waitClock().getMillis();
    committedAtMillis = renewedAtMillis;
    markedStale = environment.logStore().hasRecoveredState(ServerLog.STALE_RECORD_GROUP_ID);
  }

  /** Returns the registration of a run that has started without the role store. */
  static DiskRegistration resume(
      ControlEnvironment environment,
      DiskIdentity identity,
      RestartEvidence evidence,
      ResumeState state) {
    var registration =
        new DiskRegistration(
            environment,
            identity,
            state.earlierDisks(),
            state.exclusions(),
            evidence,
            Documents.getServerPath(identity.serverId()),
            state.recordVersion());
    registration.unregistered = true;
    registration.leaseRoleVersion = state.usableRoleVersion();
    registration.setStaleMark(true);
    return registration;
  }

  public boolean isUnregistered() {
    return unregistered;
  }

  /** Returns the start of this run while no record names it, else null. */
  public @Nullable DiskObservation findUnregisteredRun() {
    return unregistered
        ? identity.toHistory().createObservation(identity.runs().getLast().startSequence())
        : null;
  }

  public ResumedRuns getResumedRuns() {
    return resumedRuns;
  }

  /** Returns the role version whose grantors counted when the previous run stopped, or 0. */
  public long getResumedRoleVersion() {
    return unregistered ? leaseRoleVersion : 0;
  }

  /** {@code roleVersion} is the record whose grantors count, or 0 while there is no lease. */
  public void recordLease(long roleVersion) {
    leaseRoleVersion = roleVersion;
  }

  /**
   * Lets the next run start without the role store, if this one works without it. Call it once the
   * stop marker is durable. {@code metadata} may take no further document afterwards.
   */
  public void writeResumeState(MetadataCache metadata, Runnable onFinished) {
    List<VoterExclusion> binding = exclusions.findBinding();
    if (!markedStale
        || environment.roleStore().isConnected()
        || leaseRoleVersion != metadata.getRoles().version()
        || binding == null) {
      onFinished.run();
      return;
    }
    // A grantor must not confirm a version that its next run would lack.
    metadata.freezeDocuments();
    stopped = true;
    new ResumeState(
            identity.runs().getLast().id(),
            metadata.getRelease(),
            version,
            leaseRoleVersion,
            earlierDisks,
            binding,
            metadata.listDocuments().stream().map(CachedDocument::encode).toList())
        .write(environment.logStore(), onFinished);
  }

  @Override
  public DiskIdentity getIdentity() {
    return identity;
  }

  @Override
  public void updateIdentity(DiskIdentity next, Runnable onDurable) {
    identity = next;
    next.write(environment.logStore(), onDurable);
  }

  /**
   * Takes the observation for which a witness has refused this run. Returns why the disk must be
   * renewed, or null if that has been done.
   *
   * @throws DuplicateServerException if another process has superseded this run
   */
  public @Nullable String recordObjection(DiskObservation observation) {
    DiskHistory history = identity.toHistory();
    if (observation.startCount() > history.getCurrentRun().startCount()) {
      throw DuplicateServerException.forSupersededRun(
          history.getCurrentRun(), observation.startCount());
    }
    if (!history.isBehind(observation)) {
      return null;
    }
    var observations = new ArrayList<>(earlierDisks);
    observations.add(observation);
    observations.add(history.createObservation(environment.logStore().getDurableSequence()));
    earlierDisks = DiskObservation.merge(observations);
    return history.describeLoss(observation);
  }

  public RestartEvidence getEvidence() {
    return evidence;
  }

  public VoterExclusions getExclusions() {
    return exclusions;
  }

  /** Records that this run processes no further Raft message. */
  public void writeStopMarker(Runnable onDurable) {
    exclusions.stopAdding();
    StopMarker.writeMarker(environment.logStore(), identity.runs().getLast().id(), onDurable);
  }

  /** Sets the source of {@link ServerRecord#timeMillis}. */
  public void setTimeSource(LongSupplier getTimeMillis) {
    timeSource = getTimeMillis;
  }

  /** Returns the record from which a restored role store learns of this server's disks. */
  public CachedDocument createFirstRecord() {
    return new CachedDocument(
        path, 1, ServerRecord.create(identity, earlierDisks, List.of(), environment, 0, 0));
  }

  /**
   * Marks the log while the server works on without the role store, whose record would not
   * contradict a block-level image of that time.
   */
  public void updateStaleMark(boolean hasLease) {
    long ageMillis = environment.waitClock().getMillis() - committedAtMillis;
    setStaleMark(unregistered || (hasLease && ageMillis > STALE_RECORD_MILLIS));
  }

  private void setStaleMark(boolean stale) {
    if (stale != markedStale && !stopped) {
      markedStale = stale;
      environment.logStore().writeFlag(ServerLog.STALE_RECORD_GROUP_ID, stale);
    }
  }

  public void updateRecord() {
    updateDue = true;
    if (isIdle()) {
      updateDue = false;
      commitRecord(List.of(), () -> {});
    }
  }

  /**
   * Records a lease renewal, if the role record has {@code roleVersion}. Returns false if nothing
   * can be sent now.
   */
  public boolean tryRecordRenewal(long roleVersion, Runnable onCommitted) {
    if (!isIdle()) {
      return false;
    }
    renewedAtMillis = environment.waitClock().getMillis();
    commitRecord(List.of(new RoleStore.Check(Documents.ROLES, roleVersion)), onCommitted);
    return true;
  }

  private boolean isIdle() {
    return !updating && !stopped && environment.roleStore().isConnected();
  }

  private void commitRecord(List<RoleStore.Operation> checks, Runnable onCommitted) {
    updating = true;
    long renewalAgeMillis = environment.waitClock().getMillis() - renewedAtMillis;
    List<VoterExclusion> recorded = exclusions.prepareRecord();
    var operations = new ArrayList<>(checks);
    operations.add(
        Documents.put(
            path,
            version,
            ServerRecord.create(
                identity,
                earlierDisks,
                recorded,
                environment,
                timeSource.getAsLong(),
                renewalAgeMillis)));
    environment
        .roleStore()
        .commit(
            operations,
            outcome -> {
              if (outcome == RoleStore.Outcome.CONFLICT) {
                environment.roleStore().read(path, this::adoptVersion);
                return;
              }
              updating = false;
              if (outcome == RoleStore.Outcome.COMMITTED) {
                version++;
                unregistered = false;
                committedAtMillis = environment.waitClock().getMillis();
                setStaleMark(false);
                exclusions.recordCommit(recorded);
                updateDue = false;
                onCommitted.run();
                if (!recorded.equals(exclusions.listActive())) {
                  updateRecord();
                }
              }
            });
  }

  private void adoptVersion(RoleStore.@Nullable Document document) {
    updating = false;
    if (document == null) {
      return;
    }
    if (document.version() > 0) {
      ServerRecord record = Json.decode(document.data(), ServerRecord.class);
      DiskRun run = identity.runs().getLast();
      // The record that a restore of the role store creates has no disk, and a store that has lost
      // transactions may have the record of an earlier run.
      if (!record.isRestored()
          && record.runId() != run.id()
          && record.startCount() >= run.startCount()) {
        throw DuplicateServerException.forSupersededRun(run, record.startCount());
      }
    }
    // Otherwise renewals with an old role record could displace every update.
    boolean displaced = updateDue && version == document.version();
    version = document.version();
    if (displaced) {
      updateRecord();
    }
  }
}
