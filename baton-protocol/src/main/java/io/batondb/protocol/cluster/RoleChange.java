package io.batondb.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link Transition}. It is stored in the same transaction as the role record that
 * ends it.
 *
 * @param epoch the epoch after the change
 * @param active the Active cluster after the change
 * @param pauseMillis how long the deciding controller saw ActiveToStandby before it began the final
 *     compare-and-set, plus that operation's duration where the controller lived to measure it
 * @param watermark the position of the fence in each partition; empty unless completed
 * @param reason why the change was rolled back or not started
 * @param previousId the role change before this one
 * @param pausePhases those of a completed switchover, once the servers have reported them
 */
public record RoleChange(
    Transition request,
    Outcome outcome,
    long epoch,
    String active,
    long pauseMillis,
    List<Watermark> watermark,
    @Nullable String reason,
    long finishedAtMillis,
    @Nullable String previousId,
    @Nullable PausePhases pausePhases) {
  public RoleChange withPause(long millis, @Nullable PausePhases phases) {
    return new RoleChange(
        request,
        outcome,
        epoch,
        active,
        millis,
        watermark,
        reason,
        finishedAtMillis,
        previousId,
        phases);
  }

  /** How a role change ended. */
  public enum Outcome {
    @JsonProperty("completed")
    COMPLETED,
    @JsonProperty("rolledBack")
    ROLLED_BACK,
    @JsonProperty("notStarted")
    NOT_STARTED,
    /** A failover has ended the switchover, and has taken {@code active} Offline. */
    @JsonProperty("replaced")
    REPLACED
  }

  /** The stream position of the fence in one partition. */
  public record Watermark(int partition, long position) {}
}
