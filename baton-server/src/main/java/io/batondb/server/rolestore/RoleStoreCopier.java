package io.batondb.server.rolestore;

import io.batondb.core.common.ClusterView;
import io.batondb.core.control.metadata.CachedDocument;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.metadata.SavedDocuments;
import io.batondb.core.control.recovery.RoleStoreCopy;
import io.batondb.core.message.Recoveries;
import io.batondb.core.node.Node;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server's {@link RoleStoreCopyFile} current. The next run compares the role store with it,
 * and the operator restores from it a store that has lost its data. See journal/last-resorts.md.
 */
public final class RoleStoreCopier implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleStoreCopier.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Loads may open and end many times a second, and their records take up to a few megabytes. */
  private static final int POLLS_PER_LOAD_COPY = 10;

  private final Path directory;
  private final RoleStoreCopyFile file;
  private final String serverName;
  private final Scheduler scheduler;
  private final Node node;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("baton-role-store-copy").daemon().factory());
  private boolean writing;
  private volatile @Nullable Revision written;
  private volatile boolean slotsUsed;
  private boolean failureLogged;
  private long savedRoleVersion;
  private long pollCount;
  private List<Long> loadCounters = List.of();

  /** What a copy holds besides the role record. */
  private record Revision(
      Topology topology,
      Catalog catalog,
      @Nullable InboundLinks links,
      Map<Long, LossReport> lossReports,
      Recoveries recoveries,
      FailoverPolicy policy,
      long storeGeneration,
      List<Long> loadCounters) {}

  /** {@code scheduler} is that of {@code node}, which must not have started. */
  public RoleStoreCopier(Path directory, String serverName, Scheduler scheduler, Node node) {
    this.directory = directory;
    file = new RoleStoreCopyFile(directory);
    this.serverName = serverName;
    this.scheduler = scheduler;
    this.node = node;
    node.setSavedRoleVersion(savedRoleVersion);
    node.setSavedTables(List.of());
    node.addViewListener(_ -> {
      if (node.findMetadata() == null) {
        // The replicas may start in this task.
        scheduler.execute(this::copyAwaitedDocuments);
      } else {
        // The write overlaps with the node's own reaction, which tells every client.
        copyAwaitedDocuments();
      }
    });
  }

  /** Returns the copies in {@code directory}, or none if its file is missing or damaged. */
  public static SavedDocuments readSavedDocuments(Path directory) {
    Path file = directory.resolve(RoleStoreCopyFile.NAME);
    try {
      return Files.exists(file)
          ? new SavedDocuments(RoleStoreCopyFile.readCopy(file).documents())
          : SavedDocuments.NONE;
    } catch (BatonException e) {
      LOGGER.warn("starting without the last copy of the role store: {}", e.getMessage());
      return SavedDocuments.NONE;
    }
  }

  /** Runs on the scheduler's thread, and repeats itself until that ends. */
  public void pollMetadata() {
    scheduler.schedule(POLL_INTERVAL, this::pollMetadata);
    MetadataCache metadata = node.findMetadata();
    if (metadata == null) {
      return;
    }
    if (pollCount++ % POLLS_PER_LOAD_COPY == 0) {
      loadCounters =
          List.of(
              metadata.getDefinitionVersions().loads(),
              (long) metadata.getLoadStates().countOpenLoads(),
              (long) metadata.getLoadStates().countEndedLoads(),
              metadata.getLoadStates().getRetiredLoads().getChangeCount());
    }
    startCopy(metadata);
  }

  /**
   * Role changes and writes wait for the copy of their documents, which therefore starts at once.
   */
  private void copyAwaitedDocuments() {
    MetadataCache metadata = node.findMetadata();
    if (metadata != null
        && (metadata.getRoles().version() > savedRoleVersion
            || !metadata.getClusterView().unsavedTableIds().isEmpty())) {
      startCopy(metadata);
    }
  }

  /** Also follows a failed write, which must not prevent a failover. */
  private void finishCopy(ClusterView view) {
    writing = false;
    if (!view.unsavedTableIds().isEmpty()) {
      node.setSavedTables(view.getCatalog().tables());
    }
    long roleVersion = view.getRoles().version();
    if (roleVersion > savedRoleVersion) {
      savedRoleVersion = roleVersion;
      node.setSavedRoleVersion(roleVersion);
    }
    copyAwaitedDocuments();
  }

  private void startCopy(MetadataCache metadata) {
    if (writing) {
      return;
    }
    ClusterView view = metadata.getClusterView();
    RoleRecord roles = view.getRoles();
    var revision =
        new Revision(
            view.getTopology(),
            view.getCatalog(),
            view.links(),
            view.lossReportsByEpoch(),
            view.recoveries(),
            metadata.getFailoverPolicy(),
            metadata.getStoreGeneration(),
            loadCounters);
    boolean onlyRolesDiffer = revision.equals(written) && view.unsavedTableIds().isEmpty();
    boolean awaited = roles.version() > savedRoleVersion;
    // A new file has free slots again. A switchover's next record must not wait behind it.
    boolean slotsDue = slotsUsed && !roles.hasTransition(Transition.Kind.SWITCHOVER);
    if (!onlyRolesDiffer || awaited || slotsDue) {
      writing = true;
      List<CachedDocument> documents = node.listDocuments();
      writer.execute(() -> writeCopy(view, revision, documents, onlyRolesDiffer && awaited));
    }
  }

  private void writeCopy(
      ClusterView view, Revision revision, List<CachedDocument> documents, boolean onlyRoles) {
    try {
      written = null;
      slotsUsed = onlyRoles && file.tryWriteRoles(view.getRoles());
      if (!slotsUsed) {
        file.writeCopy(RoleStoreCopy.create(serverName, documents));
      }
      written = revision;
      failureLogged = false;
    } catch (IOException e) {
      if (!failureLogged) {
        LOGGER.warn("cannot copy the role store to directory={}: {}", directory, e.toString());
      }
      failureLogged = true;
    } finally {
      scheduler.execute(() -> finishCopy(view));
    }
  }

  /** Waits for a write in progress. Call it once the scheduler's thread has ended. */
  @Override
  public void close() {
    writer.close();
  }
}
