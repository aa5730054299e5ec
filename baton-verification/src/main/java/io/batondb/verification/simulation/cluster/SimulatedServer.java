package io.batondb.verification.simulation.cluster;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.common.NodeSettings;
import io.batondb.core.control.disk.DuplicateServerException;
import io.batondb.core.control.disk.ServerRecord;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.Disk;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.node.Gateway;
import io.batondb.core.node.GatewaySettings;
import io.batondb.core.node.Node;
import io.batondb.core.node.NodeEnvironment;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.Release;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.storage.SimulatedDisk;
import io.batondb.verification.simulation.storage.SimulatedLogStore;
import io.batondb.verification.simulation.storage.SimulatedRowStore;
import io.batondb.verification.simulation.storage.StoredRow;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One server: a machine, its disk, and the production {@link Node} while a process runs. */
public final class SimulatedServer {
  /** A later release, which supports one more feature level. */
  public static final Release NEXT_RELEASE =
      new Release("next", Release.CURRENT.maxLevel(), Release.CURRENT.maxLevel() + 1);

  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  private static final GatewaySettings UNPACED_GATEWAY = GatewaySettings.forHeap(1 << 30);

  /** The few requests of a simulation exceed these budgets. */
  private static final GatewaySettings PACED_GATEWAY =
      new GatewaySettings(UNPACED_GATEWAY.capacityBytes(), 1, 10, 10);

  private record Incarnation(
      SimulatedProcess process,
      Node node,
      Gateway gateway,
      SimulatedLogStore logStore,
      SimulatedRowStore rowStore,
      SimulatedCodecPool codecPool) {}

  private ServerInfo info;
  private final Machine machine;
  private final SimulatedDisk disk;
  private final NodeSettings settings;
  private final SimulatedPair pair;
  private @Nullable Incarnation incarnation;
  private @Nullable String refusal;
  private Release installedRelease = Release.CURRENT;
  private boolean uninstalled;
  private boolean quarantineDeleted;
  private boolean started;
  private boolean stoppedCleanly;

  SimulatedServer(
      SimulatedPair pair,
      ServerInfo info,
      Machine machine,
      SimulatedDisk disk,
      NodeSettings settings) {
    this.pair = pair;
    this.info = info;
    this.machine = machine;
    this.disk = disk;
    this.settings = settings;
  }

  public ServerInfo getInfo() {
    return info;
  }

  public Machine getMachine() {
    return machine;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Sets the release of the next process. */
  public void installRelease(Release release) {
    installedRelease = release;
  }

  /** Starts a process on the disk's current contents, unless one is running. */
  public void start() {
    if (incarnation != null || uninstalled) {
      return;
    }
    quarantineDeleted = false;
    SimulatedProcess process = machine.startProcess();
    var logStore =
        new SimulatedLogStore(
            process,
            disk,
            write -> pair.getLogs().recordSubmission(this, write),
            groupId -> pair.getLogs().recordWrite(this, groupId));
    var rowStore =
        new SimulatedRowStore(
            process, disk, (partition, row) -> pair.notifyRowObservers(this, partition, row));
    var codecPool = new SimulatedCodecPool(process);
    var node =
        new Node(
            info.name(),
            settings,
            new NodeEnvironment(
                process,
                process,
                logStore,
                rowStore,
                pair.getRoleStore().openSession(process),
                createDiskPort(process),
                codecPool,
                pair.getBackupLocations().openStorage(process),
                () -> 0));
    var gateway =
        new Gateway(
            info.name(), info.id() % 2 == 0 ? PACED_GATEWAY : UNPACED_GATEWAY, process, process);
    node.addViewListener(view -> process.execute(() -> gateway.setServerView(view)));
    node.followClientPercent(gateway::setClientPercent);
    process.listenAsGateway(gateway);
    incarnation = new Incarnation(process, node, gateway, logStore, rowStore, codecPool);
    process.setExitHandler(exception -> handleExit(process, exception));
    node.setRelease(installedRelease);
    process.listen(node);
    process.execute(node::start);
    if (started || pair.isDuplicate(this)) {
      pair.notifyRestartObservers(this, !stoppedCleanly);
    }
    started = true;
    stoppedCleanly = false;
  }

  /**
   * Ends the process, if there is one, and loses unsynced data. Its peers see their connections
   * close.
   */
  public void kill() {
    machine.killProcess();
    if (incarnation != null) {
      boolean keepsAllEntries =
          !incarnation.logStore().hasUnsyncedWrites() && !disk.mayLoseLastBatch();
      incarnation.logStore().crash();
      incarnation.rowStore().crash(keepsAllEntries);
      incarnation = null;
    }
  }

  /** Lets the process, if there is one, encode and decode no record for {@code duration}. */
  public void stallCodecPool(Duration duration) {
    if (incarnation != null) {
      incarnation.codecPool().stallFor(duration);
    }
  }

  /** Restarts a removed server that has been added again as {@code next}, on its old disk. */
  void restartAs(ServerInfo next) {
    kill();
    info = next;
    start();
  }

  /** Like {@link #kill}, but the peers only see silence. */
  public void cutPower() {
    machine.cutPower();
    kill();
  }

  /** See {@link SimulatedRowStore#flushWithoutCheckpoint}. */
  public void flushRowsWithoutCheckpoint() {
    Objects.requireNonNull(incarnation).rowStore().flushWithoutCheckpoint();
  }

  /** Asks the process, if there is one, to hand over its work and exit. */
  public void stopGracefully() {
    Incarnation stopping = incarnation;
    if (stopping != null) {
      stopping
          .process()
          .execute(() -> {
            stopping.gateway().announceStop();
            stopping.node().stopGracefully(() -> stopping.process().execute(this::exitCleanly));
          });
    }
  }

  private void exitCleanly() {
    // A process that has not started its replicas writes no stop marker.
    stoppedCleanly = !isStarting();
    kill();
  }

  /** Returns whether a process runs, and has not started its replicas yet. */
  public boolean isStarting() {
    return incarnation != null && incarnation.node().findClock() == null;
  }

  /** Returns the documents that the running process has, or null. */
  public @Nullable PairView findView() {
    return incarnation == null ? null : incarnation.node().getView();
  }

  /** Returns 0 for a paused process too: reading its clock would hide a suspension from it. */
  public long getLeaseRemainingNanos() {
    return incarnation == null || Objects.requireNonNull(machine.findProcess()).isPaused()
        ? 0
        : incarnation.node().getLeaseRemainingNanos();
  }

  /** Returns the state machine of the running process, or null. */
  public @Nullable Node findNode() {
    return incarnation == null ? null : incarnation.node();
  }

  /** Returns whether the latest process has deleted the set-aside files. */
  public boolean hasDeletedQuarantine() {
    return quarantineDeleted;
  }

  public boolean isReady() {
    return incarnation != null && incarnation.node().isReady();
  }

  /**
   * Returns the rows and tombstones that the running process has applied to {@code partition}, or
   * null if it has no replica.
   */
  public @Nullable List<StoredRow> findRows(int partition) {
    AppliedLog log = incarnation == null ? null : incarnation.node().findLog(partition);
    return incarnation == null || log == null
        ? null
        : incarnation.rowStore().getRows(log.getKeyspaces().getLive());
  }

  /** See {@link SimulatedRowStore#erasePositions}. The server must be running. */
  public void erasePositions() {
    Objects.requireNonNull(incarnation).rowStore().erasePositions();
  }

  /** Flips a bit in each table of {@code keyspace}, and lets the running server detect that. */
  public void damageKeyspace(int keyspace) {
    SimulatedRowStore rowStore = Objects.requireNonNull(incarnation).rowStore();
    disk.recordDamage();
    rowStore.listTables(keyspace).forEach(tableId -> rowStore.damageTable(keyspace, tableId));
    var _ = rowStore.getRows(keyspace);
  }

  /**
   * Flips a bit in the row files of a random table of the running replica of {@code partition}, if
   * there is one.
   */
  public void damageRows(int partition) {
    damageRows(partition, _ -> true);
  }

  /** Like {@link #damageRows(int)}, in a table whose id {@code isSelected}. */
  public void damageRows(int partition, Predicate<Integer> isSelected) {
    AppliedLog log = incarnation == null ? null : incarnation.node().findLog(partition);
    if (incarnation != null && log != null) {
      int keyspace = log.getKeyspaces().getLive();
      List<Integer> tableIds =
          incarnation.rowStore().listTables(keyspace).stream().filter(isSelected).toList();
      if (!tableIds.isEmpty()) {
        incarnation
            .rowStore()
            .damageTable(keyspace, incarnation.process().getEvents().drawElement(tableIds));
      }
    }
  }

  /** Returns whether the running process has damaged rows of {@code partition}. */
  public boolean hasDamagedRows(int partition) {
    AppliedLog log = incarnation == null ? null : incarnation.node().findLog(partition);
    return incarnation != null
        && log != null
        && incarnation.rowStore().hasDamagedRows(log.getKeyspaces().getLive());
  }

  /** Returns the epoch of {@code position} in the stream that the running process has applied. */
  public long getEpochAt(int partition, long position) {
    PartitionState state =
        Objects.requireNonNull(Objects.requireNonNull(incarnation).node().findLog(partition))
            .getState();
    long epoch = state.getHead().role().epoch();
    while (state.getSharedLimit(epoch - 1) >= position) {
      epoch--;
    }
    return epoch;
  }

  /** Returns the Raft group of {@code partition} in the generation of this server's disk. */
  public DurableLogs.Group getGroup(int partition) {
    return new DurableLogs.Group(
        info.cluster(),
        Objects.requireNonNull(disk.getImage().findIdentity()).generation(),
        partition);
  }

  /** Ends the process, and starts none again. */
  public void uninstall() {
    uninstalled = true;
    kill();
  }

  /**
   * Declares that the server has another disk than its own, or has lost its address. It may then
   * refuse to run, and its cluster is not intact.
   */
  public void setMisconfigured(boolean misconfigured) {
    pair.getLogs().setMisconfigured(this, misconfigured);
  }

  /**
   * Returns the message with which a misconfigured or duplicate process has last exited, or null.
   */
  public @Nullable String findRefusal() {
    return refusal;
  }

  /** Returns what the running process has seen of the disks of {@code other}. */
  public List<DiskObservation> getObservations(SimulatedServer other) {
    return incarnation == null ? List.of() : incarnation.node().getObservations(other.info.id());
  }

  public boolean isRemoved() {
    return pair.getTopology().findServer(info.id()) == null;
  }

  /** A run that has started without the role store learns only later of another disk's record. */
  private boolean isSupersededBeforeRegistration(RuntimeException exception) {
    DiskIdentity identity = disk.getImage().findIdentity();
    if (!(exception instanceof DuplicateServerException)
        || identity == null
        || !disk.getImage().hasStaleRecordMark()) {
      return false;
    }
    byte[] record = pair.getRoleStore().getDocument(Documents.getServerPath(info.id())).data();
    long recordedRunId = Json.decode(record, ServerRecord.class).runId();
    return identity.runs().stream().noneMatch(run -> run.id() == recordedRunId);
  }

  /**
   * A server exits if its topology does not list it, or if it is misconfigured. It is started
   * again, as by a supervisor.
   */
  private boolean handleExit(SimulatedProcess process, RuntimeException exception) {
    // Only a process that has not started its replicas may find the pair's feature level too high.
    if (isStarting()
        && String.valueOf(exception.getMessage()).startsWith("the pair has featureLevel=")) {
      refusal = exception.getMessage();
      kill();
      installRelease(NEXT_RELEASE);
      process.getEvents().schedule(RESTART_DELAY, this::start);
      return true;
    }
    PairView view = findView();
    // Without the role store, a process asks its witnesses before it has a view.
    if (!(exception instanceof BatonException)
        || (view == null && !(exception instanceof DuplicateServerException))) {
      return false;
    }
    if (view == null || view.topology().findServer(info.id()) != null) {
      if (!pair.getLogs().isMisconfigured(this)
          && !pair.isDuplicate(this)
          && !isSupersededBeforeRegistration(exception)) {
        return false;
      }
      refusal = exception.getMessage();
    }
    kill();
    if (!isRemoved()) {
      process.getEvents().schedule(RESTART_DELAY, this::start);
    }
    return true;
  }

  @Override
  public String toString() {
    return info.name();
  }

  private Disk createDiskPort(SimulatedProcess process) {
    return new Disk() {
      @Override
      public void quarantineAndRestart(String reason) {
        process.execute(() -> {
          process.getEvents().logEvent(info.name() + " sets its disk aside: " + reason);
          kill();
          disk.restoreImage(new DiskImage());
          start();
        });
      }

      @Override
      public void deleteQuarantine() {
        quarantineDeleted = true;
      }
    };
  }

  /** Returns the tables in the applied state of {@code partition}. */
  public Set<Integer> getTableIds(int partition) {
    return Objects.requireNonNull(Objects.requireNonNull(incarnation).node().findLog(partition))
        .getState()
        .getTableIds();
  }

  /** Returns the receipt of {@code row}, which this server is applying. */
  public Receipt createReceipt(int partition, StoredRow row) {
    return new Receipt(
        getEpochAt(partition, row.position()), partition, row.position(), row.version());
  }
}
