package io.batondb.core.partition.log;

import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.core.port.CodecPool;
import io.batondb.raft.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Decodes committed entries into records and batches. A leader reuses the batches from which it has
 * encoded a record, so that no decompression lies between a commit and its acknowledgement.
 */
public final class EntryDecoder {
  private final CodecPool codecPool;

  /** Has at most the unapplied records of the current leadership, in the order of the log. */
  private final Deque<Proposal> proposals = new ArrayDeque<>();

  /** Each of {@code records} holds its decoded batches. */
  record DecodedEntry(LogEntry entry, List<StreamRecord> records) {}

  private record Proposal(long index, long term, StreamRecord record) {}

  EntryDecoder(CodecPool codecPool) {
    this.codecPool = codecPool;
  }

  public static boolean mayHaveRows(LogEntry entry) {
    return LocalCommand.isLocal(entry)
        ? LocalCommand.hasRows(entry)
        : parseRecords(entry).stream().anyMatch(StreamRecord::mayHaveRows);
  }

  public static List<StreamRecord> parseRecords(LogEntry entry) {
    return entry.type() == LogEntry.Type.COMMAND && !LocalCommand.isLocal(entry)
        ? StreamRecord.parseAll(entry.payload())
        : List.of();
  }

  /**
   * Keeps {@code record}, which is the whole payload of the entry at {@code index} and {@code
   * term}.
   */
  void addProposal(long index, long term, StreamRecord record) {
    proposals.add(new Proposal(index, term, record));
  }

  void clearProposals() {
    proposals.clear();
  }

  /** Passes the decoded {@code entries} to {@code onDecoded}, inside this call or later. */
  void decodeEntries(List<LogEntry> entries, Consumer<List<DecodedEntry>> onDecoded) {
    var decoded = new ArrayList<DecodedEntry>(entries.size());
    int byteCount = 0;
    for (LogEntry entry : entries) {
      List<StreamRecord> records = takeRecords(entry);
      for (StreamRecord record : records) {
        byteCount += record.estimateDecodingBytes();
      }
      decoded.add(new DecodedEntry(entry, records));
    }
    codecPool.submit(byteCount, new DecodingTask(decoded), onDecoded);
  }

  private List<StreamRecord> takeRecords(LogEntry entry) {
    while (!proposals.isEmpty() && proposals.getFirst().index() <= entry.index()) {
      Proposal proposal = proposals.removeFirst();
      if (proposal.index() == entry.index() && proposal.term() == entry.term()) {
        return List.of(proposal.record());
      }
    }
    return parseRecords(entry);
  }

  /** Runs on any thread. A class is cheaper than a capturing lambda. */
  private record DecodingTask(List<DecodedEntry> entries) implements Supplier<List<DecodedEntry>> {
    @Override
    public List<DecodedEntry> get() {
      for (DecodedEntry entry : entries) {
        for (StreamRecord record : entry.records()) {
          record.getBatches();
        }
      }
      return entries;
    }
  }
}
