package io.batondb.verification.simulation.cluster;

import io.batondb.core.Node;
import io.batondb.core.NodeSettings;
import io.batondb.core.port.Disk;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.raft.LogEntry;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.storage.SimulatedDisk;
import io.batondb.verification.simulation.storage.SimulatedLogStore;
import io.batondb.verification.simulation.storage.SimulatedRoleStore;
import io.batondb.verification.simulation.storage.SimulatedRowStore;
import io.batondb.verification.simulation.storage.StoredRow;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One server: a machine, its disk, and the production {@link Node} while a process runs. */
public final class SimulatedServer {
  private record Incarnation(
      SimulatedProcess process,
      Node node,
      SimulatedLogStore logStore,
      SimulatedRowStore rowStore) {}

  private final ServerInfo info;
  private final Machine machine;
  private final SimulatedDisk disk;
  private final NodeSettings settings;
  private final SimulatedRoleStore roleStore;
  private final SimulatedRowStore.Observer rowObserver;
  private @Nullable Incarnation incarnation;

  SimulatedServer(
      ServerInfo info,
      Machine machine,
      SimulatedDisk disk,
      NodeSettings settings,
      SimulatedRoleStore roleStore,
      SimulatedRowStore.Observer rowObserver) {
    this.info = info;
    this.machine = machine;
    this.disk = disk;
    this.settings = settings;
    this.roleStore = roleStore;
    this.rowObserver = rowObserver;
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

  /** Starts a process on the disk's current contents, unless one is running. */
  public void start() {
    if (incarnation != null) {
      return;
    }
    SimulatedProcess process = machine.startProcess();
    var logStore = new SimulatedLogStore(process, disk);
    var rowStore = new SimulatedRowStore(process, disk, rowObserver);
    var node =
        new Node(
            info.name(),
            settings,
            new NodeEnvironment(
                process,
                process,
                logStore,
                rowStore,
                roleStore.openSession(process),
                createDiskPort(process),
                () -> 0));
    incarnation = new Incarnation(process, node, logStore, rowStore);
    process.listen(node);
    process.execute(node::start);
  }

  /**
   * Ends the process, if there is one, and loses unsynced data. Its peers see their connections
   * close.
   */
  public void kill() {
    machine.killProcess();
    if (incarnation != null) {
      incarnation.logStore().crash();
      incarnation.rowStore().crash();
      incarnation = null;
    }
  }

  /** Like {@link #kill}, but the peers only see silence. */
  public void cutPower() {
    machine.cutPower();
    kill();
  }

  /** Asks the process, if there is one, to hand over its work and exit. */
  public void stopGracefully() {
    Incarnation stopping = incarnation;
    if (stopping != null) {
      stopping
          .process()
          .execute(
              () -> stopping.node().stopGracefully(() -> stopping.process().execute(this::kill)));
    }
  }

  /** Returns the documents that the running process has, or null. */
  public @Nullable PairView findView() {
    return incarnation == null ? null : incarnation.node().getView();
  }

  public boolean isReady() {
    return incarnation != null && incarnation.node().isReady();
  }

  /** Returns the rows and tombstones that the running process has applied to {@code partition}. */
  public List<StoredRow> getRows(int partition) {
    Incarnation running = Objects.requireNonNull(incarnation, info.name());
    return running.rowStore().getRows(running.node().getKeyspace(partition));
  }

  /**
   * Returns the part of the durable log of {@code partition} that holds {@code position}, or null.
   */
  public @Nullable DurableRange findDurableRange(int partition, long position) {
    for (LogEntry entry : disk.getImage().getLog(partition).getEntries().reversed()) {
      for (DurableRange range : DurableRange.parseEntry(entry).reversed()) {
        if (range.previousPosition() < position) {
          return range.endPosition() >= position ? range : null;
        }
      }
    }
    return null;
  }

  @Override
  public String toString() {
    return info.name();
  }

  private Disk createDiskPort(SimulatedProcess process) {
    return new Disk() {
      @Override
      public void setAsideAndRestart(String reason) {
        process.execute(() -> {
          kill();
          disk.restoreImage(new DiskImage());
          start();
        });
      }

      @Override
      public void deleteSetAside() {}
    };
  }
}
