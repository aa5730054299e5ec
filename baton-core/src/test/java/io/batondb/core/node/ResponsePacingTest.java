package io.batondb.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.ServerTimes;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResponsePacingTest {
  private static final Envelope PING = new Envelope(1, new Ping());
  private static final Duration STEP = Duration.ofMillis(1);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ForwardingSessions sessions = new ForwardingSessions(scheduler);
  private final List<RecordingConnection> sockets =
      Stream.generate(RecordingConnection::new).limit(40).toList();

  private void advanceStep() {
    scheduler.advanceTime(STEP);
    scheduler.runDueTimers();
    scheduler.runTasks();
  }

  /** Answers one request per gateway and step, and returns the flushes as (step, socket). */
  private List<List<Integer>> answerRequests(int stepCount) {
    var flushes = Stream.<List<Integer>>builder();
    for (int step = 0; step < stepCount; step++) {
      sockets.forEach(socket -> sessions.receiveMessage(socket, PING).send(PING));
      advanceStep();
      for (int index = 0; index < sockets.size(); index++) {
        if (!sockets.get(index).messages.isEmpty()) {
          flushes.add(List.of(step, index));
          sockets.get(index).messages.clear();
        }
      }
    }
    return flushes.build().toList();
  }

  /**
   * Leaves one request of each gateway unanswered, and returns the first gateway's session, just
   * after a flush.
   */
  private Connection startBusyGateways() {
    sockets.forEach(sessions::addSession);
    List<Connection> connections =
        sockets.stream().map(socket -> sessions.receiveMessage(socket, PING)).toList();
    answerRequests(300);
    boolean flushed = false;
    while (!flushed) {
      flushed = !answerRequests(1).isEmpty();
    }
    return connections.getFirst();
  }

  @Test
  void busyLeaderFlushesAllGatewaysTogetherOncePerInterval() {
    startBusyGateways();

    // The interval is 40 * (1 / 3,500 - 1 / 40,000) s, or 10.4 ms.
    List<List<Integer>> flushes = answerRequests(130);

    assertThat(flushes).hasSize(12 * sockets.size());
    assertThat(new HashSet<>(flushes.stream().map(List::getFirst).toList())).hasSize(12);
  }

  private void answerHeldWrite(RecordingConnection socket, int heldMillis) {
    var times = new ServerTimes(0, heldMillis * 1000, 0, 0, 60_000, 0, 0, 0, 1);
    sessions
        .receiveMessage(socket, PING)
        .send(new Envelope(1, new WriteResponse(new Receipt(1, 0, 1, 1), false, 0, times)));
  }

  @Test
  void leaderWhoseTimersAreLateAnswersHeldWritesOncePerInterval() {
    startBusyGateways();
    RecordingConnection socket = sockets.getFirst();

    var flushSteps = new ArrayList<Integer>();
    for (int step = 0; step < 40; step++) {
      answerHeldWrite(socket, 200);
      answerHeldWrite(sockets.getLast(), 0);
      scheduler.runTasks();
      if (!socket.messages.isEmpty()) {
        flushSteps.add(step);
        socket.messages.clear();
      }
      scheduler.advanceTime(STEP);
    }

    assertThat(flushSteps).containsExactly(11, 22, 33);
    assertThat(sockets.getLast().messages).isEmpty();
  }

  @Test
  void leaderDelaysNeitherAFailureNorTheLastAnswer() {
    Connection session = startBusyGateways();
    RecordingConnection socket = sockets.getFirst();

    sessions.receiveMessage(socket, PING).send(PING);
    scheduler.runTasks();
    assertThat(socket.messages).isEmpty();

    sessions
        .receiveMessage(socket, PING)
        .send(new Envelope(1, new Failure(ErrorCode.NOT_LEADER, "no leader")));
    scheduler.runTasks();
    assertThat(socket.messages).hasSize(2);

    session.send(PING);
    scheduler.runTasks();
    assertThat(socket.messages).hasSize(3);
  }

  @Test
  void leaderPacesNoOtherClient() {
    startBusyGateways();
    var socket = new RecordingConnection();

    assertThat(sessions.receiveMessage(socket, PING)).isSameAs(socket);
  }

  @Test
  void gatewayFlushesAtOnceOnlyForALateAnswerToTheOldestWrite() {
    var pacing = new GatewayPacing(scheduler, new GatewaySettings(1, 1, 1, 1));
    var socket = new RecordingConnection();
    var session = new GatewaySession(socket, scheduler, pacing, 1000);
    for (int step = 0; step < 200; step++) {
      pacing.clientPacer.countRequest(session);
      advanceStep();
    }
    session.send(PING);
    scheduler.runTasks();
    socket.messages.clear();
    List<GatewaySession.OpenWrite> writes =
        Stream.generate(GatewaySession.OpenWrite::new).limit(4).toList();
    writes.forEach(session::addWrite);

    session.send(PING);
    session.removeWrite(writes.get(0), /* late= */ false);
    session.send(PING);
    session.removeWrite(writes.get(2), /* late= */ true);
    scheduler.runTasks();
    assertThat(socket.messages).isEmpty();

    session.send(PING);
    session.removeWrite(writes.get(1), /* late= */ true);
    scheduler.runTasks();
    assertThat(socket.messages).hasSize(3);
  }
}
