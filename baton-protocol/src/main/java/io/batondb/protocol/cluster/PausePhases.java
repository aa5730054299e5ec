package io.batondb.protocol.cluster;

import org.jspecify.annotations.Nullable;

/**
 * The consecutive phases of a switchover's pause, which begins when the first server of the old
 * Active refuses writes.
 *
 * @param fence until the old Active has committed and applied the fence in every partition
 * @param drain until the target has committed and applied the fence in every partition
 * @param commit until the first server of the target has the promotion from the role store
 * @param activation until the target has activated every partition, and acknowledged the held
 *     writes
 */
public record PausePhases(Phase fence, Phase drain, Phase commit, Phase activation) {
  /** The duration of a phase, and the partition and server that ended it. */
  public record Phase(long millis, @Nullable Integer partition, String server) {
    private String describe() {
      return "%dms (%s%s)"
          .formatted(millis, partition == null ? "" : "partition " + partition + " on ", server);
    }
  }

  /** Returns the phases on one line. */
  public String describe() {
    return "fence %s, drain %s, commit %s, activation %s"
        .formatted(fence.describe(), drain.describe(), commit.describe(), activation.describe());
  }
}
