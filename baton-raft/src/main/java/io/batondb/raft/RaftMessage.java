package io.batondb.raft;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * An immutable message between two members of a group. The host transmits the group and the sender.
 */
public sealed interface RaftMessage {
  /**
   * Returns the sender's term or, in a pre-vote request and its grant, the term that the candidate
   * would start.
   */
  long term();

  default int getEncodedSize() {
    return RaftMessageCodec.getEncodedSize(this);
  }

  /** Writes {@link #getEncodedSize} bytes at the position of {@code output}. */
  default void writeTo(ByteBuffer output) {
    RaftMessageCodec.writeMessage(this, output);
  }

  /**
   * Reads one message at the position of {@code input}, and copies its payloads.
   *
   * @throws IllegalArgumentException if the message is malformed or truncated
   */
  static RaftMessage readFrom(ByteBuffer input) {
    return RaftMessageCodec.readMessage(input);
  }

  /**
   * Replicates the entries after {@code previous}. Without entries it is a heartbeat or a probe.
   *
   * @param sequence starts at 1 and rises with each request of the term. Responses repeat it, which
   *     identifies stale rejections and confirms reads.
   * @param responseRequired whether the follower must respond without waiting for its disk
   */
  record AppendRequest(
      long term,
      long sequence,
      LogPoint previous,
      long commitIndex,
      long compactableIndex,
      boolean responseRequired,
      List<LogEntry> entries)
      implements RaftMessage {}

  /**
   * Acknowledges one or more requests.
   *
   * @param sequence the highest accepted sequence
   * @param matchIndex the follower's log is durable and equal to the leader's up to this index
   */
  record AppendAccepted(long term, long sequence, long matchIndex) implements RaftMessage {}

  /**
   * Rejects one request.
   *
   * @param sequence that of the request, or 0 if the request was of an earlier term
   * @param hint the point of the follower's log at which the leader should try next
   */
  record AppendRejected(long term, long sequence, LogPoint hint) implements RaftMessage {}

  /** Asks for a vote for a candidate whose log ends at {@code lastPoint}. */
  record VoteRequest(long term, VoteKind kind, LogPoint lastPoint) implements RaftMessage {}

  /** Answers a {@link VoteRequest}. */
  record VoteResponse(long term, boolean preVote, boolean granted) implements RaftMessage {}

  /** Tells the target of a leadership transfer to start an election. */
  record TimeoutNow(long term) implements RaftMessage {}

  /** Asks for a {@link LogReport}, because the sender's last write was torn or damaged. */
  record LogQuery(long term, long nonce) implements RaftMessage {}

  /**
   * Answers the {@link LogQuery} with {@code nonce}.
   *
   * @param uncertain whether the sender may have lost its last write too
   * @param damaged whether the sender cannot read an entry of its log, and so cannot lead
   */
  record LogReport(
      long term,
      long nonce,
      LogPoint lastPoint,
      Membership membership,
      boolean uncertain,
      boolean leading,
      boolean damaged)
      implements RaftMessage {}

  /**
   * Answers the {@link LogQuery} with {@code term} and {@code nonce}, on behalf of a member whose
   * log is not on its server's disk.
   */
  record LogMissing(long term, long nonce) implements RaftMessage {}

  /** The ordinal is sent on the wire, so constants are only ever appended. */
  enum VoteKind {
    /** Asks whether a vote would be granted, and changes no term. */
    PRE_VOTE,
    /** Follows a successful pre-vote. */
    VOTE,
    /** Follows a {@link TimeoutNow}, so it is granted even while the leader is alive. */
    TRANSFER
  }
}
