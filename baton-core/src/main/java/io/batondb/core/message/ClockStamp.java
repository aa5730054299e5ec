package io.batondb.core.message;

/**
 * The clocks of a server at the moment at which it sent a message.
 *
 * @param agreedMicros meaningless if {@code quality} is NONE
 * @param acceptanceCount see {@link TimeEstimate}
 * @param healthy whether the server has an agreed time, and its wall clock matches it
 */
public record ClockStamp(
    long wallMicros,
    long agreedMicros,
    TimeQuality quality,
    int acceptanceCount,
    boolean healthy) {}
