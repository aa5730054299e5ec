package io.batondb.raft;

import io.batondb.raft.RaftMessage.AppendAccepted;
import io.batondb.raft.RaftMessage.AppendRejected;
import io.batondb.raft.RaftMessage.AppendRequest;
import io.batondb.raft.RaftMessage.LogMissing;
import io.batondb.raft.RaftMessage.LogQuery;
import io.batondb.raft.RaftMessage.LogReport;
import io.batondb.raft.RaftMessage.TimeoutNow;
import io.batondb.raft.RaftMessage.VoteKind;
import io.batondb.raft.RaftMessage.VoteRequest;
import io.batondb.raft.RaftMessage.VoteResponse;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The wire format: a type byte, then the record's components in order. The enclosing frame has the
 * version and the checksum.
 */
final class RaftMessageCodec {
  private static final byte APPEND_REQUEST = 1;
  private static final byte APPEND_ACCEPTED = 2;
  private static final byte APPEND_REJECTED = 3;
  private static final byte VOTE_REQUEST = 4;
  private static final byte VOTE_RESPONSE = 5;
  private static final byte TIMEOUT_NOW = 6;
  private static final byte LOG_QUERY = 7;
  private static final byte LOG_REPORT = 8;
  private static final byte LOG_MISSING = 9;

  private static final int HEADER_BYTES = 1 + Long.BYTES;
  private static final int POINT_BYTES = 2 * Long.BYTES;
  private static final int ENTRY_HEADER_BYTES = Long.BYTES + 1 + Integer.BYTES;
  private static final List<LogEntry.Type> ENTRY_TYPES = List.of(LogEntry.Type.values());
  private static final List<VoteKind> VOTE_KINDS = List.of(VoteKind.values());
  private static final List<Boolean> BOOLEANS = List.of(false, true);

  private RaftMessageCodec() {}

  static int getEncodedSize(RaftMessage message) {
    return HEADER_BYTES
        + switch (message) {
          case AppendRequest request ->
              3 * Long.BYTES + POINT_BYTES + 1 + Integer.BYTES + getEntriesSize(request.entries());
          case AppendAccepted _ -> 2 * Long.BYTES;
          case AppendRejected _ -> Long.BYTES + POINT_BYTES;
          case VoteRequest _ -> 1 + POINT_BYTES;
          case VoteResponse _ -> 2;
          case TimeoutNow _ -> 0;
          case LogQuery _, LogMissing _ -> Long.BYTES;
          case LogReport report ->
              Long.BYTES + POINT_BYTES + report.membership().encode().length + 3;
        };
  }

  static int getEntriesSize(List<LogEntry> entries) {
    int size = 0;
    for (LogEntry entry : entries) {
      size += ENTRY_HEADER_BYTES + entry.payload().length;
    }
    return size;
  }

  static void writeMessage(RaftMessage message, ByteBuffer output) {
    long term = message.term();
    switch (message) {
      case AppendRequest request ->
          writeAppendRequest(request, output.put(APPEND_REQUEST).putLong(term));
      case AppendAccepted accepted ->
          output
              .put(APPEND_ACCEPTED)
              .putLong(term)
              .putLong(accepted.sequence())
              .putLong(accepted.matchIndex());
      case AppendRejected rejected ->
          writePoint(
              rejected.hint(),
              output.put(APPEND_REJECTED).putLong(term).putLong(rejected.sequence()));
      case VoteRequest request ->
          writePoint(
              request.lastPoint(),
              output.put(VOTE_REQUEST).putLong(term).put(encodeEnum(request.kind())));
      case VoteResponse response ->
          output
              .put(VOTE_RESPONSE)
              .putLong(term)
              .put(encodeBoolean(response.preVote()))
              .put(encodeBoolean(response.granted()));
      case TimeoutNow _ -> output.put(TIMEOUT_NOW).putLong(term);
      case LogQuery query -> output.put(LOG_QUERY).putLong(term).putLong(query.nonce());
      case LogMissing missing -> output.put(LOG_MISSING).putLong(term).putLong(missing.nonce());
      case LogReport report -> {
        writePoint(
            report.lastPoint(), output.put(LOG_REPORT).putLong(term).putLong(report.nonce()));
        output
            .put(report.membership().encode())
            .put(encodeBoolean(report.uncertain()))
            .put(encodeBoolean(report.leading()))
            .put(encodeBoolean(report.damaged()));
      }
    }
  }

  private static void writeAppendRequest(AppendRequest request, ByteBuffer output) {
    writePoint(request.previous(), output.putLong(request.sequence()));
    output.putLong(request.commitIndex()).putLong(request.compactableIndex());
    output.put(encodeBoolean(request.responseRequired())).putInt(request.entries().size());
    for (LogEntry entry : request.entries()) {
      output
          .putLong(entry.term())
          .put(encodeEnum(entry.type()))
          .putInt(entry.payload().length)
          .put(entry.payload());
    }
  }

  private static void writePoint(LogPoint point, ByteBuffer output) {
    output.putLong(point.index()).putLong(point.term());
  }

  private static byte encodeBoolean(boolean value) {
    return (byte) (value ? 1 : 0);
  }

  @SuppressWarnings("EnumOrdinal") // Both enums document that their ordinals are stable.
  private static byte encodeEnum(Enum<?> value) {
    return (byte) value.ordinal();
  }

  static RaftMessage readMessage(ByteBuffer input) {
    int availableBytes = input.remaining();
    try {
      byte type = input.get();
      long term = readNumber(input, "term");
      return switch (type) {
        case APPEND_REQUEST -> readAppendRequest(term, input);
        case APPEND_ACCEPTED ->
            new AppendAccepted(
                term, readNumber(input, "sequence"), readNumber(input, "matchIndex"));
        case APPEND_REJECTED ->
            new AppendRejected(term, readNumber(input, "sequence"), readPoint(input));
        case VOTE_REQUEST ->
            new VoteRequest(term, readConstant(input, "kind", VOTE_KINDS), readPoint(input));
        case VOTE_RESPONSE ->
            new VoteResponse(
                term,
                readConstant(input, "preVote", BOOLEANS),
                readConstant(input, "granted", BOOLEANS));
        case TIMEOUT_NOW -> new TimeoutNow(term);
        case LOG_QUERY -> new LogQuery(term, input.getLong());
        case LOG_MISSING -> new LogMissing(term, input.getLong());
        case LOG_REPORT ->
            new LogReport(
                term,
                input.getLong(),
                readPoint(input),
                Membership.readFrom(input),
                readConstant(input, "uncertain", BOOLEANS),
                readConstant(input, "leading", BOOLEANS),
                readConstant(input, "damaged", BOOLEANS));
        default -> throw new IllegalArgumentException("unknown Raft message type=" + type);
      };
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException(
          "the Raft message is truncated at size=" + availableBytes, e);
    }
  }

  private static AppendRequest readAppendRequest(long term, ByteBuffer input) {
    long sequence = readNumber(input, "sequence");
    LogPoint previous = readPoint(input);
    long commitIndex = readNumber(input, "commitIndex");
    long compactableIndex = readNumber(input, "compactableIndex");
    boolean responseRequired = readConstant(input, "responseRequired", BOOLEANS);
    int entryCount = readCount(input, "entryCount", ENTRY_HEADER_BYTES);
    var entries = new ArrayList<LogEntry>(entryCount);
    long minTerm = previous.term();
    for (int offset = 1; offset <= entryCount; offset++) {
      LogEntry entry = readEntry(previous.index() + offset, input);
      if (entry.term() < minTerm || entry.term() > term) {
        throw new IllegalArgumentException(
            "the entry at index=%d has term=%d, expected %d to %d"
                .formatted(entry.index(), entry.term(), minTerm, term));
      }
      minTerm = entry.term();
      entries.add(entry);
    }
    return new AppendRequest(
        term, sequence, previous, commitIndex, compactableIndex, responseRequired, entries);
  }

  private static LogEntry readEntry(long index, ByteBuffer input) {
    long term = input.getLong();
    LogEntry.Type type = readConstant(input, "entryType", ENTRY_TYPES);
    var payload = new byte[readCount(input, "payloadSize", 1)];
    input.get(payload);
    if (type == LogEntry.Type.MEMBERSHIP
        && Membership.readFrom(ByteBuffer.wrap(payload)).voters().isEmpty()) {
      throw new IllegalArgumentException(
          "the membership at index=%d has no voter".formatted(index));
    }
    return new LogEntry(index, term, type, payload);
  }

  private static LogPoint readPoint(ByteBuffer input) {
    return new LogPoint(readNumber(input, "index"), readNumber(input, "term"));
  }

  private static long readNumber(ByteBuffer input, String name) {
    long value = input.getLong();
    if (value < 0) {
      throw new IllegalArgumentException("%s=%d is negative".formatted(name, value));
    }
    return value;
  }

  private static <T> T readConstant(ByteBuffer input, String name, List<T> constants) {
    int code = Byte.toUnsignedInt(input.get());
    if (code >= constants.size()) {
      throw new IllegalArgumentException(
          "%s=%d, expected 0 to %d".formatted(name, code, constants.size() - 1));
    }
    return constants.get(code);
  }

  /**
   * Reads a count of elements of at least {@code elementBytes} each, and checks that {@code input}
   * can hold them.
   */
  static int readCount(ByteBuffer input, String name, int elementBytes) {
    if (input.remaining() < Integer.BYTES) {
      throw new IllegalArgumentException(
          "%s is truncated at remainingBytes=%d".formatted(name, input.remaining()));
    }
    int count = input.getInt();
    if (count < 0 || count > input.remaining() / elementBytes) {
      throw new IllegalArgumentException(
          "%s=%d does not fit in remainingBytes=%d".formatted(name, count, input.remaining()));
    }
    return count;
  }
}
