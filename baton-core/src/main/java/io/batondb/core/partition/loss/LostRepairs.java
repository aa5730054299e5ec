package io.batondb.core.partition.loss;

import io.batondb.core.partition.stream.PartitionState;
import io.batondb.protocol.message.LostRepair;
import org.jspecify.annotations.Nullable;

/**
 * The time repairs in a lost tail, as far as the state at its end shows them. That state has only
 * the version of the last one.
 *
 * @param mayBeSeveral whether the stream has an earlier repair, which may be in the tail too
 */
record LostRepairs(LostRepair last, boolean mayBeSeveral) {
  /** Returns null unless a cut at {@code cutPosition} loses a step of a repair. */
  static @Nullable LostRepairs findRepairs(PartitionState state, long cutPosition) {
    LostRepair last = state.getRepair().findLostRepair(cutPosition);
    return last == null
        ? null
        : new LostRepairs(last, state.getCursors().getClientGeneration().repairCount() > 1);
  }

  /**
   * Returns whether a lost repair may have given a row {@code version}. The version of a repair is
   * a whole number of milliseconds.
   */
  boolean mayHaveAssigned(long version) {
    return version == last.version()
        || (mayBeSeveral && version < last.version() && version % 1000 == 0);
  }

  /** Returns the repair with the lowest version that matters to a row with {@code rowVersion}. */
  LostRepair describeForRow(long rowVersion) {
    return mayBeSeveral && rowVersion < last.version() ? new LostRepair(rowVersion, false) : last;
  }
}
