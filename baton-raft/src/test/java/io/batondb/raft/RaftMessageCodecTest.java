package io.batondb.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.raft.RaftMessage.AppendAccepted;
import io.batondb.raft.RaftMessage.AppendRejected;
import io.batondb.raft.RaftMessage.AppendRequest;
import io.batondb.raft.RaftMessage.TimeoutNow;
import io.batondb.raft.RaftMessage.VoteKind;
import io.batondb.raft.RaftMessage.VoteRequest;
import io.batondb.raft.RaftMessage.VoteResponse;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RaftMessageCodecTest {
  private static final int MESSAGE_COUNT = 2000;
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void everyMessageSurvivesARoundTrip() {
    for (int count = 0; count < MESSAGE_COUNT; count++) {
      RaftMessage message = generateMessage();
      ByteBuffer input = ByteBuffer.wrap(encodeMessage(message));
      RaftMessage decoded = RaftMessage.readFrom(input);
      assertThat(input.remaining()).isZero();
      Arrays.fill(input.array(), (byte) 0);
      assertThat(decoded).usingRecursiveComparison().isEqualTo(message);
    }
  }

  @Test
  void everyTruncatedMessageIsRefused() {
    for (int count = 0; count < MESSAGE_COUNT; count++) {
      byte[] encoded = encodeMessage(generateMessage());
      ByteBuffer prefix = ByteBuffer.wrap(encoded, 0, random.nextInt(encoded.length));
      assertThatThrownBy(() -> RaftMessage.readFrom(prefix))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void corruptMessageIsRefusedOrEncodesToTheSameBytes() {
    int refusedCount = 0;
    for (int count = 0; count < 10 * MESSAGE_COUNT; count++) {
      byte[] corrupt = encodeMessage(generateMessage());
      corrupt[random.nextInt(corrupt.length)] = (byte) random.nextInt();
      ByteBuffer input = ByteBuffer.wrap(corrupt);
      try {
        byte[] encoded = encodeMessage(RaftMessage.readFrom(input));
        assertThat(encoded).isEqualTo(Arrays.copyOf(corrupt, input.position()));
      } catch (IllegalArgumentException _) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }

  private static byte[] encodeMessage(RaftMessage message) {
    ByteBuffer output = ByteBuffer.allocate(message.getEncodedSize());
    message.writeTo(output);
    assertThat(output.remaining()).isZero();
    return output.array();
  }

  private RaftMessage generateMessage() {
    long term = generateNumber();
    var point = new LogPoint(generateNumber(), random.nextLong(term));
    return switch (random.nextInt(11)) {
      case 0 -> new AppendAccepted(term, generateNumber(), generateNumber());
      case 1 -> new AppendRejected(term, generateNumber(), point);
      case 2 ->
          new VoteRequest(term, VoteKind.values()[random.nextInt(VoteKind.values().length)], point);
      case 3 -> new VoteResponse(term, random.nextBoolean(), random.nextBoolean());
      case 4 -> new TimeoutNow(term);
      case 5 -> new RaftMessage.LogQuery(term, random.nextLong());
      case 6 ->
          new RaftMessage.LogReport(
              term,
              random.nextLong(),
              point,
              Membership.EMPTY.withVoter(generateNumber()),
              random.nextBoolean(),
              random.nextBoolean(),
              random.nextBoolean());
      case 7 -> new RaftMessage.LogMissing(term, random.nextLong());
      default ->
          new AppendRequest(
              term,
              generateNumber(),
              point,
              generateNumber(),
              generateNumber(),
              random.nextBoolean(),
              LongStream.rangeClosed(1, random.nextInt(4))
                  .mapToObj(offset -> generateEntry(point.index() + offset, term))
                  .toList());
    };
  }

  private LogEntry generateEntry(long index, long term) {
    LogEntry.Type type = LogEntry.Type.values()[random.nextInt(LogEntry.Type.values().length)];
    var payload = new byte[random.nextInt(40)];
    random.nextBytes(payload);
    return new LogEntry(
        index,
        term,
        type,
        type == LogEntry.Type.MEMBERSHIP
            ? Membership.EMPTY.withVoter(generateNumber()).withLearner(generateNumber()).encode()
            : payload);
  }

  private long generateNumber() {
    return random.nextLong(1, 1L << 62);
  }
}
