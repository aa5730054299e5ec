package io.batondb.client;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Readiness;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.WriteRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A server that follows the protocol's rules, with switches for faults. */
final class FakeServer {
  final ServerInfo info;

  /** Every request except pings, in the order of processing. */
  final List<Message> requests = new ArrayList<>();

  /** The requests that this server was asked to forward. */
  final List<RelayRequest> relayRequests = new ArrayList<>();

  /** If set, the clients' messages wait, while those of other servers are processed. */
  private boolean clientLinkStalled;

  Duration oneWayDelay;
  long bytesPerSecond = Long.MAX_VALUE;
  int connectCount;
  int messageCount;
  long maxQueuedBytes;

  /** How many of the next responses are not sent. */
  int droppedResponseCount;

  /** If set, the server keeps its old role record. */
  boolean ignoresRoleChanges;

  /** If set, the server answers every request except a ping with this code. */
  ErrorCode forcedError;

  private final FakePair pair;
  private final List<FakeConnection> subscribers = new ArrayList<>();
  private final Deque<Runnable> backlog = new ArrayDeque<>();
  private RoleRecord roles;
  private boolean paused;
  private boolean stopped;

  FakeServer(FakePair pair, ServerInfo info, Duration oneWayDelay) {
    this.pair = pair;
    this.info = info;
    this.oneWayDelay = oneWayDelay;
    roles = pair.roles;
  }

  void setPaused(boolean newPaused) {
    paused = newPaused;
    while (!paused && !backlog.isEmpty()) {
      backlog.removeFirst().run();
    }
  }

  void setClientLinkStalled(boolean stalled) {
    clientLinkStalled = stalled;
    setPaused(stalled);
  }

  void setStopped(boolean newStopped) {
    stopped = newStopped;
    if (stopped) {
      closeConnections();
    }
  }

  void closeConnections() {
    subscribers.forEach(FakeConnection::close);
    subscribers.clear();
  }

  long countOpenConnections() {
    return subscribers.stream().filter(connection -> !connection.isClosed()).count();
  }

  void learnRoles(RoleRecord next) {
    if (!ignoresRoleChanges) {
      runUnlessPaused(() -> roles = next);
      pushMessage(next);
    }
  }

  void pushMessage(Message message) {
    runUnlessPaused(() -> subscribers.forEach(connection -> connection.sendToClient(message)));
  }

  private void runUnlessPaused(Runnable task) {
    if (paused) {
      backlog.add(task);
    } else {
      task.run();
    }
  }

  void receiveMessage(FakeConnection connection, Message message) {
    messageCount++;
    runUnlessPaused(() -> {
      if (stopped) {
        connection.close();
      } else if (message instanceof Envelope envelope
          && envelope.body() instanceof RelayRequest relayed) {
        forwardRequest(connection, envelope.requestId(), relayed);
      } else if (message instanceof Envelope envelope) {
        sendResponse(connection, envelope.requestId(), respondToRequest(envelope.body()));
      } else {
        subscribers.add(connection);
        List.of(roles, pair.topology, pair.catalog, pair.describeLeadership(info))
            .forEach(connection::sendToClient);
      }
    });
  }

  private void sendResponse(FakeConnection connection, long requestId, Message body) {
    if (droppedResponseCount > 0) {
      droppedResponseCount--;
      return;
    }
    pair.scheduler.schedule(
        pair.drawResponseDelay(), () -> connection.sendToClient(new Envelope(requestId, body)));
  }

  private void forwardRequest(FakeConnection connection, long requestId, RelayRequest relayed) {
    relayRequests.add(relayed);
    FakeServer leader = pair.getLeader(info.cluster(), relayed.request().partition());
    Runnable respond =
        () -> sendResponse(connection, requestId, leader.respondToRequest(relayed.request()));
    if (leader.stopped) {
      sendResponse(connection, requestId, createFailure(ErrorCode.NOT_LEADER, leader.info.id()));
    } else if (leader.clientLinkStalled) {
      respond.run();
    } else {
      leader.runUnlessPaused(respond);
    }
  }

  private Message respondToRequest(Message request) {
    if (request instanceof Ping) {
      return request;
    }
    if (request instanceof AdminRequest.GetChangeVersion) {
      return new AdminRequest.ChangeVersion(0, true);
    }
    if (request instanceof AdminRequest.GuardedChange guarded) {
      return respondToRequest(guarded.change());
    }
    requests.add(request);
    ErrorCode error = forcedError != null ? forcedError : pair.drawError();
    if (error != null
        && (error != ErrorCode.OUTCOME_UNKNOWN || pair.scheduler.getRandom().nextBoolean())) {
      return createFailure(error, 0);
    }
    Message response;
    if (request instanceof WriteRequest write) {
      response = respondToWrite(write);
    } else if (request instanceof ReadRequest read) {
      response = respondToRead(read);
    } else if (request instanceof CursorRequest) {
      response = Json.MAPPER.convertValue(Map.of(), CursorResponse.class);
    } else if (request instanceof AdminRequest.GetLossReport) {
      response = pair.lossReport;
    } else if (request instanceof AdminRequest.GetStatus) {
      response =
          new AdminRequest.StatusResponse(
              new PairStatus(
                  roles.pairId(),
                  info.name(),
                  roles.epoch(),
                  new TreeMap<>(),
                  false,
                  Readiness.READY,
                  null,
                  null,
                  null,
                  List.of(),
                  List.of(),
                  FailoverPolicy.MANUAL,
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  0));
    } else {
      response = pair.changeCatalog((AdminRequest) request);
    }
    return error == null ? response : createFailure(error, 0);
  }

  private Message respondToWrite(WriteRequest write) {
    if (write.epoch() < roles.epoch()) {
      return createFailure(ErrorCode.STALE_EPOCH, 0);
    }
    if (!info.cluster().equals(pair.roles.getActive()) || write.epoch() != pair.roles.epoch()) {
      return createFailure(ErrorCode.NOT_ACTIVE, 0);
    }
    int leaderId = pair.getLeader(info.cluster(), write.partition()).info.id();
    if (leaderId != info.id()) {
      return createFailure(ErrorCode.NOT_LEADER, leaderId);
    }
    if (pair.catalog.tables().stream().noneMatch(table -> table.id() == write.batch().tableId())) {
      return createFailure(ErrorCode.NOT_FOUND, 0);
    }
    return pair.partitions
        .get(write.partition())
        .applyBatch(
            write.batch(),
            write.epoch(),
            pair.scheduler.getWallMillis() + pair.clockOffset.toMillis());
  }

  private Message respondToRead(ReadRequest read) {
    if (read.consistency() == Consistency.STRONG) {
      int leaderId = pair.getLeader(info.cluster(), read.partition()).info.id();
      if (!info.cluster().equals(pair.roles.getOwner())) {
        return createFailure(ErrorCode.NOT_ACTIVE, 0);
      }
      if (leaderId != info.id()) {
        return createFailure(ErrorCode.NOT_LEADER, leaderId);
      }
    }
    if (pair.catalog.tables().stream().noneMatch(table -> table.id() == read.tableId())) {
      return createFailure(ErrorCode.NOT_FOUND, 0);
    }
    return pair.partitions.get(read.partition()).readRows(read);
  }

  private Failure createFailure(ErrorCode code, long detail) {
    return new Failure(code, info.name() + " answered " + code, roles.epoch(), detail);
  }
}
