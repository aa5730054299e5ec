package io.batondb.core.port;

import java.util.List;
import java.util.function.Consumer;

/** The runs that have the rows of an unchanging view, for a {@link RunImport} of another server. */
public interface RunSource {
  /**
   * Lists the runs. A later call, or {@link #release}, ends the listing and cancels its callbacks,
   * including those of {@link #readRuns}.
   *
   * @param minPosition if positive, the runs have only the mutations from this stream position on,
   *     and no removals. That may need disk space for some of them.
   */
  void listRuns(
      long minPosition, Consumer<List<RunInfo>> onListed, Consumer<CopyFailure> onFailure);

  /**
   * Reads the concatenation of {@code slices} of listed runs. Reads complete in order.
   *
   * @param onDamaged runs instead of {@code onRead}, at the latest for a damaged run's last slice
   */
  void readRuns(List<RunInfo.Slice> slices, Consumer<byte[]> onRead, Runnable onDamaged);

  /** Releases the view once the reads in progress have finished. */
  void release();
}
