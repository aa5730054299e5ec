package io.batondb.cli.load;

import io.batondb.producer.load.LoadProgress;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.cluster.LoadRecord;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code baton load}.
 *
 * @param rowCount every row of the load, including {@code resumedRowCount}, which an earlier run
 *     had saved
 * @param expiredRowCount the rows of {@code rowCount} that are past their time to live
 * @param replicated whether the Standby has confirmed every row; null for a single cluster
 * @param asOf the version of the rows
 */
record LoadReport(
    String table,
    String loadId,
    long rowCount,
    long resumedRowCount,
    long rejectedRowCount,
    long expiredRowCount,
    long chunkCount,
    @Nullable Long replicatedChunk,
    @Nullable Boolean replicated,
    String asOf,
    long elapsedMillis) {

  static LoadReport create(String table, LoadState state, RowTally tally, long elapsedMillis) {
    LoadRecord load = Objects.requireNonNull(state.load());
    LoadProgress progress = state.progress();
    return new LoadReport(
        table,
        load.loadId(),
        state.rowCount(),
        state.resumedRowCount(),
        tally.getRejectedRowCount(),
        tally.getExpiredRowCount(load.rowVersion()),
        progress.nextChunk() - 1,
        progress.replicatedChunk(),
        state.hasStandby() ? progress.hasStandbyCaughtUp() : null,
        Timestamps.toInstant(load.rowVersion()).toString(),
        elapsedMillis);
  }

  String describe() {
    var text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "Loaded %d rows into %s in %.1f s (load id %s).",
                rowCount,
                table,
                elapsedMillis / 1e3,
                loadId));
    if (resumedRowCount > 0) {
      text.append(" An earlier run had saved %d of them.".formatted(resumedRowCount));
    }
    if (rejectedRowCount > 0) {
      text.append(" Rejected %d bad rows.".formatted(rejectedRowCount));
    }
    if (replicated != null) {
      text.append(replicated ? " The Standby has every row." : " " + describeMissingReplication());
    }
    return text.toString();
  }

  String describeMissingReplication() {
    return "The Standby has NOT confirmed every row (%s). Keep the files until it has: after a forced failover, --load-id %s sends what is missing."
        .formatted(
            replicatedChunk == null
                ? "it does not answer"
                : "it has %d of %d chunks".formatted(replicatedChunk, chunkCount),
            loadId);
  }
}
