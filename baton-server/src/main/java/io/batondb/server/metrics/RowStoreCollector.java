package io.batondb.server.metrics;

import io.batondb.core.port.RowStoreMetrics;

/** The metrics of a server's row store. */
final class RowStoreCollector {
  private RowStoreCollector() {}

  static void collectMetrics(RowStoreMetrics rows, MetricFamilies families) {
    RowStoreMetrics.Disk disk = rows.disk();
    families.addGauge(
        "store_buffered_bytes",
        "The heap of the rows that are not in files yet.",
        (double) rows.bufferedBytes());
    families.addGauge(
        "store_segments", "The tables with rows, summed over the replicas.", rows.segmentCount());
    families.addGauge(
        "store_tracked_keys",
        "The partition keys whose runs of tombstones are cached.",
        rows.trackedKeyCount());
    families.addCounter(
        "store_checkpoints", "The completed checkpoints of the row store.", rows.checkpointCount());
    families.addGauge("store_size_bytes", "The size of the row files.", (double) disk.sizeBytes());
    families.addGauge(
        "store_garbage_bytes",
        "The estimated size of overwritten and deleted rows.",
        (double) disk.garbageBytes());
    families.addGauge(
        "store_compaction_budget_bytes",
        "The free space that compactions may use.",
        (double) disk.compactionBudgetBytes());
    families.addGauge("store_runs", "The sorted runs of all tables and replicas.", disk.runCount());
    families.addGauge(
        "store_unmerged_files",
        "The most sorted runs in one expiry window of one table and replica.",
        disk.maxWindowRunCount());
    families.addGauge(
        "store_views",
        "The states of the files that reads and snapshots retain.",
        disk.viewCount());
  }
}
