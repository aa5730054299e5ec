package io.batondb.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request for a role change. It stays in the role record until it has an outcome.
 *
 * @param id chosen by the command; makes the request idempotent and names its {@link RoleChange}
 * @param target the cluster that becomes Active, Offline or Standby
 * @param maxPauseMillis how long a switchover may refuse writes before it rolls back
 * @param timeoutMillis how long a switchover's catch-up may take before it is aborted
 * @param forced a switchover fences with no catch-up and no health check; a failover proceeds
 *     although the Active is healthy; a rejoin discards the target's data
 */
public record Transition(
    String id,
    Kind kind,
    String target,
    long maxPauseMillis,
    long timeoutMillis,
    boolean forced,
    String requestedBy,
    long requestedAtMillis) {

  /** The ordinal is sent on the wire, so constants are only ever appended. */
  public enum Kind {
    @JsonProperty("switchover")
    SWITCHOVER,
    @JsonProperty("failover")
    FAILOVER,
    @JsonProperty("offline")
    OFFLINE,
    @JsonProperty("rejoin")
    REJOIN;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Creates a request of a kind that has no time limits. */
  public Transition(
      String id,
      Kind kind,
      String target,
      boolean forced,
      String requestedBy,
      long requestedAtMillis) {
    this(id, kind, target, 0, 0, forced, requestedBy, requestedAtMillis);
  }

  public static Transition forSwitchover(
      String id,
      String target,
      long maxPauseMillis,
      long timeoutMillis,
      boolean forced,
      String requestedBy,
      long requestedAtMillis) {
    return new Transition(
        id,
        Kind.SWITCHOVER,
        target,
        maxPauseMillis,
        timeoutMillis,
        forced,
        requestedBy,
        requestedAtMillis);
  }

  /** Adds what a server has verified to {@link #requestedBy}, which the caller has chosen. */
  public Transition withCertificate(@Nullable String certificate) {
    return certificate == null
        ? this
        : new Transition(
            id,
            kind,
            target,
            maxPauseMillis,
            timeoutMillis,
            forced,
            requestedBy + " certificate=" + certificate,
            requestedAtMillis);
  }

  /** Returns a noun phrase, such as "failover to west". */
  public String describe() {
    return kind + (kind == Kind.SWITCHOVER || kind == Kind.FAILOVER ? " to " : " of ") + target;
  }
}
