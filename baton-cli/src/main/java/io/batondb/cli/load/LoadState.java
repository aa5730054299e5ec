package io.batondb.cli.load;

import io.batondb.producer.load.LoadProgress;
import io.batondb.protocol.cluster.LoadRecord;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link RunningLoad} has done so far.
 *
 * @param load null until the load is open
 * @param rowCount the rows of all chunks before {@code progress.nextChunk()}
 * @param resumedRowCount those of them that an earlier run had saved
 * @param hasStandby whether the pair has a second cluster
 * @param waitReason why the Active takes no chunks at present, if that is known
 */
public record LoadState(
    @Nullable LoadRecord load,
    LoadProgress progress,
    long rowCount,
    long resumedRowCount,
    boolean hasStandby,
    @Nullable String waitReason) {}
