package io.batondb.cli.load;

import io.batondb.producer.load.LoadChunk;
import java.util.List;

/**
 * One chunk of the input files.
 *
 * @param inputByteCount how many bytes of the files, before decompression, had been read at its end
 */
record ParsedChunk(
    long number, LoadChunk chunk, List<RejectedRow> rejectedRows, long inputByteCount) {}
