package io.batondb.core.partition.replication;

import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamReader;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.partition.stream.StreamRecord;
import java.util.function.Consumer;

/** Finds out whether the applied stream contains a point, by the checksums in its log. */
final class PrefixCheck {
  private static final int READ_BYTES = 64 << 10;

  /** Whether the stream that ends at the point is a prefix of the applied stream. */
  enum Result {
    MATCH,
    MISMATCH,
    /** The point is beyond the applied stream, or before the log. */
    UNKNOWN;

    static Result fromEquality(boolean equal) {
      return equal ? MATCH : MISMATCH;
    }
  }

  private PrefixCheck() {}

  /** Calls {@code onResult} once, now or later. */
  static void checkPrefix(AppliedLog log, long position, long checksum, Consumer<Result> onResult) {
    StreamHead head = log.getHead();
    if (position == 0) {
      onResult.accept(Result.MATCH);
    } else if (position == head.position()) {
      onResult.accept(Result.fromEquality(checksum == head.checksum()));
    } else {
      StreamReader reader = log.openReader(position);
      if (reader == null) {
        onResult.accept(Result.UNKNOWN);
      } else {
        readNextRecord(reader, position, checksum, onResult);
      }
    }
  }

  /** The record after the point names the position and the checksum that it follows. */
  private static void readNextRecord(
      StreamReader reader, long position, long checksum, Consumer<Result> onResult) {
    if (!reader.canRead()) {
      onResult.accept(Result.UNKNOWN);
      return;
    }
    reader.read(
        READ_BYTES,
        records -> {
          if (records.isEmpty()) {
            readNextRecord(reader, position, checksum, onResult);
          } else {
            StreamRecord next = records.getFirst();
            onResult.accept(
                Result.fromEquality(
                    next.getPreviousPosition() == position
                        && next.getPreviousChecksum() == checksum));
          }
        });
  }
}
