package io.batondb.protocol;

/**
 * The acknowledgement of a saved write.
 *
 * @param position the row's position in the partition's stream; for a batch, that of its first row
 * @param version the row's version, in microseconds of a hybrid clock
 */
public record Receipt(long epoch, int partition, long position, long version) {}
