package io.batondb.storage.rows;

import java.util.List;

/**
 * The totals of a {@link RunCatalog}.
 *
 * @param changeCount the catalog's, when they were computed
 * @param garbageBytes replaced runs in files that have other runs, and the estimates of the windows
 * @param maxWindowRunCount the most runs in any window of an intact segment
 */
record RunMetrics(
    long changeCount, long sizeBytes, long garbageBytes, int runCount, int maxWindowRunCount) {
  static final RunMetrics NONE = new RunMetrics(-1, 0, 0, 0, 0);

  RunMetrics update(RunCatalog catalog, DamagedSegments damagedSegments) {
    synchronized (catalog) {
      return catalog.getChangeCount() == changeCount
          ? this
          : computeTotals(catalog, damagedSegments);
    }
  }

  private static RunMetrics computeTotals(RunCatalog catalog, DamagedSegments damagedSegments) {
    long sizeBytes = 0;
    long garbageBytes = 0;
    for (RunFile file : catalog.getFiles().listOpenFiles()) {
      sizeBytes += file.liveBytes > 0 ? file.sizeBytes : 0;
      garbageBytes += file.liveBytes > 0 ? Math.max(0, file.sizeBytes - file.liveBytes) : 0;
    }
    double runCount = 0;
    int maxRunCount = 0;
    for (SegmentRuns segment : catalog.getSegments()) {
      for (Run run : segment.runs) {
        runCount += run.isPacked() ? 1.0 / run.getPacking().segmentCount : 1;
      }
      for (List<Run> window : SegmentRuns.groupRuns(segment.runs)) {
        garbageBytes +=
            (long) (segment.getGarbageShare(window.getFirst()) * SegmentRuns.sumSizeBytes(window));
        maxRunCount =
            damagedSegments.contains(segment.id)
                ? maxRunCount
                : Math.max(maxRunCount, window.size());
      }
    }
    return new RunMetrics(
        catalog.getChangeCount(), sizeBytes, garbageBytes, (int) Math.round(runCount), maxRunCount);
  }
}
