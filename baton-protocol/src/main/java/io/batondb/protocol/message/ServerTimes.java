package io.batondb.protocol.message;

/**
 * The time of a slow write in each stage of its leader. See {@link io.batondb.protocol.WriteStage}.
 *
 * @param priorStallMicros a stall of the server that had just ended when it read the request. Only
 *     the client can tell how much of it the request has spent in the socket.
 * @param followerId the server that completed the majority, or 0
 * @param leaderId the server that took these times
 */
public record ServerTimes(
    int busyMicros,
    int heldMicros,
    int encodeMicros,
    int fsyncMicros,
    int quorumMicros,
    int applyMicros,
    int priorStallMicros,
    int followerId,
    int leaderId) {}
