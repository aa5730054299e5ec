package io.batondb.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;

/**
 * Whether a write to every partition, a switchover and a failover would succeed.
 *
 * @param writeBlockers why {@code writes} is not ready
 * @param failoverWarnings why {@code failover} is not ready, although the command is not refused
 */
public record Readiness(
    Verdict writes,
    Verdict switchover,
    Verdict failover,
    List<String> writeBlockers,
    List<String> failoverWarnings) {
  public static final Readiness READY =
      new Readiness(Verdict.READY, Verdict.READY, Verdict.READY, List.of(), List.of());

  /** What one server knows about the outcome of an action. */
  public enum Verdict {
    READY("ready"),
    /**
     * A failover would start now, but not after the loss of the Active's site, or would leave
     * writes refused.
     */
    AT_RISK("atRisk"),
    BLOCKED("blocked"),
    /** The outcome depends on servers that did not respond and may be running. */
    UNKNOWN("unknown");

    private final String label;

    Verdict(String label) {
      this.label = label;
    }

    @JsonValue
    @Override
    public String toString() {
      return label;
    }
  }
}
