package io.batondb.core.control.detector;

/**
 * What a server knows of itself at a tick, apart from the tick's lateness.
 *
 * @param storageBehind whether the storage has been behind within the last 500 ms
 * @param storageBehindNow whether it is behind at this tick
 * @param busyPercent the share of the time for which the owner thread is busy
 * @param extraLeaderships whether the server leads far more partitions than prefer it
 * @param resigning whether the server cannot serve as a leader
 * @param awaited whether writes wait for the leaders of its cluster, or are about to
 */
public record ServerCondition(
    boolean storageBehind,
    boolean storageBehindNow,
    int busyPercent,
    boolean extraLeaderships,
    boolean resigning,
    boolean awaited) {}
