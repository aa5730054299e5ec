package io.batondb.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.SendPacer;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Ping;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The flushes of a gateway's sessions under Poisson traffic. */
class PacingTest {
  private static final int FLUSHES_PER_SECOND = 1000;
  private static final Duration STEP = Duration.ofNanos(100_000);
  private static final int STEPS_PER_SECOND = 10_000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final GatewayPacing pacing =
      new GatewayPacing(scheduler, new GatewaySettings(1, 1, FLUSHES_PER_SECOND, 1));
  private final SendPacer pacer = pacing.clientPacer;
  private final List<RecordingConnection> sockets =
      Stream.generate(RecordingConnection::new).limit(16).toList();
  private final List<GatewaySession> sessions =
      sockets.stream().map(socket -> new GatewaySession(socket, scheduler, pacing, 1)).toList();
  private final long[] sentCounts = new long[sockets.size()];
  private final long[] receivedCounts = new long[sockets.size()];

  @ParameterizedTest(name = "messagesPerSecond={0}")
  @ValueSource(ints = {2000, 10_000, 100_000})
  void flushesStayNearTheBudgetAtAnyLoad(int messagesPerSecond) {
    sendForOneSecond(messagesPerSecond);

    assertThat(sendForOneSecond(messagesPerSecond))
        .isBetween(FLUSHES_PER_SECOND * 9 / 10, FLUSHES_PER_SECOND * 3 / 2);
    sendForOneSecond(0);
    assertThat(receivedCounts).isEqualTo(sentCounts);
  }

  @Test
  void intervalReturnsToZeroAfterTheLoad() {
    sendForOneSecond(10_000);
    assertThat(pacer.getIntervalNanos()).isPositive();

    sendForOneSecond(500);

    assertThat(pacer.getIntervalNanos()).isZero();
  }

  @Test
  void answerToTheLastOpenRequestIsNotDelayed() {
    sendForOneSecond(100_000);
    GatewaySession session = sessions.getFirst();
    session.countRequest();
    session.countRequest();
    session.send(new Ping());
    session.countResponse();
    scheduler.runTasks();
    assertThat(sockets.getFirst().messages).isEmpty();

    session.send(new Ping());
    session.countResponse();
    scheduler.runTasks();

    assertThat(sockets.getFirst().messages).endsWith(new Ping(), new Ping());
  }

  /** Returns the number of flushes, and checks the order of the messages. */
  private int sendForOneSecond(int messagesPerSecond) {
    int flushCount = 0;
    for (int step = 0; step < STEPS_PER_SECOND; step++) {
      for (double time = random.nextExponential();
          time < (double) messagesPerSecond / STEPS_PER_SECOND;
          time += random.nextExponential()) {
        int index = random.nextInt(sessions.size());
        pacer.countRequest(sessions.get(index));
        sessions.get(index).send(new Envelope(sentCounts[index]++, new Ping()));
      }
      scheduler.advanceTime(STEP);
      scheduler.runDueTimers();
      scheduler.runTasks();
      for (int index = 0; index < sockets.size(); index++) {
        List<Message> messages = sockets.get(index).messages;
        flushCount += messages.isEmpty() ? 0 : 1;
        for (Message message : messages) {
          assertThat(((Envelope) message).requestId()).isEqualTo(receivedCounts[index]++);
        }
        messages.clear();
      }
    }
    return flushCount;
  }
}
