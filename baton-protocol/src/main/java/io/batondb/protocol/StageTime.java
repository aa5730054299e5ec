package io.batondb.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The time that a write has spent in one stage on one server.
 *
 * @param server the server's name, or null if none was involved
 * @param follower for {@link WriteStage#QUORUM}, the follower that completed the majority
 */
public record StageTime(
    WriteStage stage, @Nullable String server, @Nullable String follower, long micros) {
  @Override
  public String toString() {
    return stage.getLabel()
        + " "
        + Math.round(micros / 1e3)
        + " ms"
        + (server == null ? "" : " on " + server)
        + (follower == null ? "" : " (follower " + follower + ")");
  }
}
