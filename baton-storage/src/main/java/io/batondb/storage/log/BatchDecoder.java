package io.batondb.storage.log;

import io.batondb.raft.LogEntry;
import io.batondb.raft.LogWrite;
import io.batondb.raft.RecoveredLog;
import io.batondb.storage.log.LogCatalog.Change;
import io.batondb.storage.log.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the consecutive batches of one segment. Of a damaged batch it recovers the terms, votes
 * and entry locations where it can. The file is not changed, so a damaged entry still fails its own
 * checksum when it is read, and costs only its group.
 */
final class BatchDecoder {
  private record EntryId(int groupId, long index) {}

  private final LogFile file;
  private final Map<Integer, RecoveredLog> logs;

  /** {@code logs} are the groups' summaries before the first batch. */
  BatchDecoder(LogFile file, Map<Integer, RecoveredLog> logs) {
    this.file = file;
    this.logs = logs;
  }

  /**
   * Returns null if the batch is invalid.
   *
   * @param synced whether the batch cannot be torn, so that a mismatch is damage
   */
  @Nullable List<Change> findChanges(Frame frame, boolean synced) throws IOException {
    List<Change> changes = null;
    ByteBuffer body = frame.findBody(file);
    if (body != null) {
      changes = frame.decodeBody(file, body, source -> decodeBody(source, frame.salt()));
    } else if (synced) {
      changes = salvageChanges(frame);
    }
    if (changes != null) {
      changes.forEach(change -> logs.put(change.write().groupId(), change.result()));
    }
    return changes;
  }

  private List<Change> decodeBody(ByteBuffer body, long salt) {
    Map<Integer, RecoveredLog> results = new HashMap<>();
    List<Change> changes = new ArrayList<>();
    while (body.hasRemaining()) {
      LogWrite write = RecordCodec.readRecord(body, salt);
      RecoveredLog previous =
          results.getOrDefault(
              write.groupId(), logs.getOrDefault(write.groupId(), RecoveredLog.EMPTY));
      changes.add(new Change(write, GroupLogs.applyWrite(previous, write)));
      results.put(write.groupId(), changes.getLast().result());
    }
    return changes;
  }

  private @Nullable List<Change> salvageChanges(Frame frame) throws IOException {
    ByteBuffer body = frame.findUncheckedBody(file);
    if (body == null) {
      return null;
    }
    try {
      return ChecksumSyndrome.correctBit(body, frame.computeSyndrome(body))
          ? decodeBody(body, frame.salt())
          : decodeAroundDamagedEntries(frame, body);
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      return null;
    }
  }

  /** Succeeds if the entries' own syndromes explain that of the body, and their terms are known. */
  private @Nullable List<Change> decodeAroundDamagedEntries(Frame frame, ByteBuffer body) {
    Set<EntryId> damagedIds = new HashSet<>();
    for (ByteBuffer source = body.duplicate(); source.hasRemaining(); ) {
      RecordCodec.readRecord(
          source,
          (groupId, index) -> {
            if (RecordCodec.cancelEntrySyndrome(source, frame.salt(), groupId, index)) {
              damagedIds.add(new EntryId(groupId, index));
            }
            return RecordCodec.readEntry(source, frame.salt(), groupId, index);
          });
    }
    if (frame.computeSyndrome(body) != 0) {
      return null;
    }
    List<Change> changes = decodeBody(body, frame.salt());
    return changes.stream().anyMatch(change -> hasUnknownTerm(change, damagedIds)) ? null : changes;
  }

  /** The damage may be in an entry's term, unless that equals the term of its predecessor. */
  private static boolean hasUnknownTerm(Change change, Set<EntryId> damagedIds) {
    RecoveredLog log = change.result();
    for (LogEntry entry : change.write().entries()) {
      long previousTerm =
          log.termStarts().stream()
              .filter(start -> start.index() < entry.index())
              .reduce(log.base(), (_, later) -> later)
              .term();
      if (entry.term() != previousTerm
          && damagedIds.contains(new EntryId(change.write().groupId(), entry.index()))) {
        return true;
      }
    }
    return false;
  }
}
