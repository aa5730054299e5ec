package io.batondb.storage.log;

import io.batondb.core.port.ServerLog;
import io.batondb.raft.LogPoint;
import io.batondb.raft.RecoveredLog;
import io.batondb.storage.log.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The first frame of a segment. It summarizes every group, so a group's state outlives the segment
 * in which it was written.
 */
record Checkpoint(long segmentNumber, Map<Integer, RecoveredLog> logs) {
  private static final int FIXED_GROUP_BYTES = 32;

  /** Returns the header of the first frame of {@code file}, which defines the segment's salt. */
  static Frame readHeader(LogFile file) throws IOException {
    Frame frame = Frame.findFirstHeader(file);
    if (frame == null || frame.kind() != Frame.Kind.CHECKPOINT) {
      throw new CorruptLogException(file.getPath(), 0, "no valid frame of kind=CHECKPOINT");
    }
    return frame;
  }

  /** Returns a copy for the file that has {@code identity}. */
  Checkpoint withFileIdentity(byte[] identity) {
    var next = new HashMap<>(logs);
    next.put(
        ServerLog.FILE_IDENTITY_GROUP_ID,
        new RecoveredLog(LogPoint.ORIGIN, List.of(), 0, identity));
    return new Checkpoint(segmentNumber, next);
  }

  int computeEncodedBytes() {
    int byteCount = Long.BYTES + Integer.BYTES;
    for (RecoveredLog log : logs.values()) {
      byteCount += FIXED_GROUP_BYTES + RecordCodec.computeStateBytes(log.state());
      byteCount += RecordCodec.POINT_BYTES * log.termStarts().size();
    }
    return byteCount;
  }

  void writeTo(ByteBuffer target) {
    target.putLong(segmentNumber).putInt(logs.size());
    logs.forEach((groupId, log) -> {
      RecordCodec.writePoint(target.putInt(groupId), log.base());
      target.putInt(log.termStarts().size());
      log.termStarts().forEach(point -> RecordCodec.writePoint(target, point));
      RecordCodec.writeState(target.putLong(log.lastIndex()), log.state());
    });
  }

  static Checkpoint readFrom(ByteBuffer source) {
    long segmentNumber = source.getLong();
    Map<Integer, RecoveredLog> logs = new HashMap<>();
    int groupCount = RecordCodec.readCount(source, FIXED_GROUP_BYTES);
    for (int i = 0; i < groupCount; i++) {
      int groupId = source.getInt();
      LogPoint base = RecordCodec.readPoint(source);
      LogPoint[] termStarts = new LogPoint[RecordCodec.readCount(source, RecordCodec.POINT_BYTES)];
      Arrays.setAll(termStarts, _ -> RecordCodec.readPoint(source));
      long lastIndex = source.getLong();
      logs.put(
          groupId,
          new RecoveredLog(base, List.of(termStarts), lastIndex, RecordCodec.readState(source)));
    }
    return new Checkpoint(segmentNumber, logs);
  }
}
