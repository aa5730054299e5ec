package io.batondb.core.port;

/**
 * An immutable part of a table's rows, which can be copied to any row store as bytes.
 *
 * @param id identifies the bytes, in every snapshot and on every server
 * @param descriptor what the receiving store needs to verify and use them; opaque to the caller
 */
@SuppressWarnings("ArrayRecordComponent") // Compared only by id.
public record RunInfo(int tableId, long id, long sizeBytes, byte[] descriptor) {
  /** The first {@code length} bytes of {@code run}, which may be all. */
  public record Prefix(RunInfo run, long length) {}

  /** The {@code length} bytes at {@code offset} of {@code run}. */
  public record Slice(RunInfo run, long offset, int length) {
    /** Returns whether it has the last byte of the run. */
    public boolean isLast() {
      return offset + length == run.sizeBytes();
    }
  }
}
