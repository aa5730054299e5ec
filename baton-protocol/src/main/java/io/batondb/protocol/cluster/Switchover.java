package io.batondb.protocol.cluster;

/**
 * An operator's request for a graceful switchover.
 *
 * @param id chosen by the command; makes the request idempotent and names its {@link RoleChange}
 * @param maxPauseMillis how long writes may be refused before the switchover rolls back
 * @param timeoutMillis how long the catch-up may take before the switchover is given up
 * @param immediate whether to fence at once, with no catch-up and no health check
 */
public record Switchover(
    String id,
    String target,
    long maxPauseMillis,
    long timeoutMillis,
    boolean immediate,
    String requestedBy,
    long requestedAtMillis) {}
