package io.batondb.core.message;

/**
 * One run of a server process on a disk.
 *
 * @param id random, and positive
 * @param startCount above that of every earlier run of the server, on any disk
 * @param startSequence the durable sequence that the run found, where the previous run has ended
 */
public record DiskRun(long id, long startCount, long startSequence) {}
