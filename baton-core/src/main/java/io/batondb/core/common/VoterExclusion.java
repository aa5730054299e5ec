package io.batondb.core.common;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.batondb.core.message.DiskRun;

/**
 * States that {@code memberId} processes no Raft message of {@code excludedMemberId} while the role
 * store has this entry. The two commit nothing together, so neither needs the other after a crash.
 *
 * @param startCount that of the last {@link DiskRun} of the excluded member's server from which a
 *     message has arrived, or 0 if that is unknown
 * @param durableSequence the highest sequence in the messages of that run
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"partition", "memberId", "excludedMemberId", "startCount", "durableSequence"})
public record VoterExclusion(
    int partition, long memberId, long excludedMemberId, long startCount, long durableSequence) {
  /** Identifies an exclusion. */
  public record Key(int partition, long memberId, long excludedMemberId) {}

  public Key toKey() {
    return new Key(partition, memberId, excludedMemberId);
  }
}
