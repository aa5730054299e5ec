package io.batondb.storage.rows;

import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.rows.StoreMetadata.SegmentEntry;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** An open store of runs, before its threads have started. It reads no run except the states. */
record RunRecovery(
    RunCatalog catalog,
    IndexCache cache,
    FullDiskRetry retry,
    RunDamage damage,
    StoreMetadata metadata) {
  /** Opens or creates the store. After a failure, {@code runDirectory} is closed. */
  static RunRecovery recoverStore(
      StoreDirectory directory, RunDirectory runDirectory, RowStoreSettings settings)
      throws IOException {
    var files = new RunFiles(runDirectory);
    try {
      return recoverStore(directory, files, settings);
    } catch (IOException | RuntimeException failure) {
      files.close();
      throw failure;
    }
  }

  private static RunRecovery recoverStore(
      StoreDirectory directory, RunFiles files, RowStoreSettings settings) throws IOException {
    List<String> names = files.getDirectory().listFiles();
    Manifest manifest = readManifest(directory, files, names);
    var cache = new IndexCache(settings.cacheBytes());
    var retry = new FullDiskRetry();
    var catalog = new RunCatalog(files, cache, retry, manifest);
    // The manifest of a killed process may not be durable, and the previous one needs other files.
    files.getDirectory().sync();
    files.deleteUnopenedFiles(settings.diskReserveBytes());
    if (!manifest.migrating()) {
      catalog.writeManifest();
    } else if (names.contains(LegacyStore.CURRENT_FILE)) {
      LegacyMigration.migrateStore(directory, catalog);
    } else {
      throw new CorruptRowStoreException(
          directory.path(), "file=" + LegacyStore.CURRENT_FILE + " is missing", null);
    }
    deleteLegacyStore(files.getDirectory());
    List<SegmentEntry> segments = catalog.getCheckpointedEntries();
    Map<Integer, byte[]> states;
    try {
      var view = new RunView(catalog.getOrCreateSegment(StateSegment.ID).runs, cache);
      states = StateSegment.readStates(view, directory.path(), Runtime.getRuntime().maxMemory());
    } catch (DamagedRunException failure) {
      throw directory.recordCorruption(failure);
    }
    var damage = new RunDamage(directory, new DamagedSegments(directory.path()));
    damage.segments().loadMarkers(segments.stream().map(SegmentEntry::segmentId).toList());
    for (SegmentEntry entry : segments) {
      reportMissingRuns(catalog.getOrCreateSegment(entry.segmentId()), damage);
    }
    return new RunRecovery(
        catalog, cache, retry, damage, new StoreMetadata(catalog.getOpenCount(), segments, states));
  }

  private static void deleteLegacyStore(RunDirectory directory) throws IOException {
    for (String name : directory.listFiles()) {
      if (LegacyStore.isLegacyFile(name)) {
        directory.deleteFile(name);
      }
    }
  }

  private static Manifest readManifest(StoreDirectory directory, RunFiles files, List<String> names)
      throws IOException {
    if (names.contains(Manifest.FILE_NAME)) {
      return Manifest.readFile(files, directory.path());
    }
    if (names.stream().anyMatch(RunFiles::isRunFile)) {
      throw new CorruptRowStoreException(
          directory.path(), "file=" + Manifest.FILE_NAME + " is missing", null);
    }
    boolean legacy =
        names.stream()
            .anyMatch(name -> name.equals(LegacyStore.CURRENT_FILE) || name.endsWith(".sst"));
    return new Manifest(0, legacy, List.of(), List.of());
  }

  private static void reportMissingRuns(SegmentRuns segment, RunDamage damage) throws IOException {
    for (Run run : segment.runs) {
      if (run.getFileOffset() + run.getSizeBytes() > run.getFile().sizeBytes) {
        damage.reportDamage(
            segment,
            run.createDamageException(
                0, "it is missing, or has only sizeBytes=" + run.getFile().sizeBytes));
      }
    }
  }
}
