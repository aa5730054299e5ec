package io.batondb.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.Responder;
import io.batondb.producer.RelayConnections;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelayTest {
  private static final ServerInfo SELF = new ServerInfo(1, "east-1", "east", "a", "east-1:1", "");
  private static final ServerInfo LEADER = new ServerInfo(2, "east-2", "east", "b", "east-2:1", "");
  private static final WriteRequest WRITE =
      AccessRulesTest.createWrite(ProducerId.forName("scanner"));

  private final RecordingConnection connection = new RecordingConnection();
  private final List<Message> responses = new ArrayList<>();
  private ConnectionListener listener;
  private Relay relay;
  private boolean hasLease = true;

  @BeforeEach
  void connectToLeader() {
    var scheduler = new ManualScheduler();
    PairView base = SubscriptionsTest.createView(1, 1);
    var view =
        new PairView(
            base.roles(),
            new Topology("pair", 1, 1, List.of(SELF, LEADER), new TreeMap<>()),
            base.catalog());
    var connections =
        new RelayConnections(
            SELF,
            scheduler,
            (_, _, dialer) -> {
              listener = dialer;
              return connection;
            },
            () -> view);
    relay = new Relay(scheduler, connections, _ -> hasLease);
    relay.maintainConnections(_ -> true);
    assertThat(relay.canReach(LEADER.id())).as("before the subscription is accepted").isFalse();
    listener.onMessage(connection, new LeaderUpdate(LEADER.id(), List.of()));
  }

  private void forwardRequest(boolean hedged, RelayRequest.Relayable request) {
    relay.forwardRequest(
        new RelayRequest(hedged, false, request),
        LEADER.id(),
        new Responder(responses::add, () -> null));
  }

  private void respondToLastRequest(Message response) {
    listener.onMessage(
        connection, new Envelope(((Envelope) connection.messages.getLast()).requestId(), response));
  }

  private void assertOnlyFailure(ErrorCode code) {
    assertThat(responses).extracting(response -> ((Failure) response).code()).containsExactly(code);
  }

  @Test
  void hedgesReachTheirLimitBeforeOtherRequests() {
    long limit = Relay.MAX_HEDGED_BYTES / Relay.REQUEST_OVERHEAD_BYTES;
    for (int count = 0; count <= limit; count++) {
      forwardRequest(true, WRITE);
    }
    forwardRequest(false, WRITE);

    assertOnlyFailure(ErrorCode.OVERLOADED);
    assertThat(relay.getForwardedCount()).isEqualTo(limit + 1);
  }

  @Test
  void acknowledgementIsNotForwardedWithoutALease() {
    forwardRequest(false, WRITE);
    hasLease = false;

    respondToLastRequest(new WriteResponse(new Receipt(1, 0, 1, 1), false));

    assertOnlyFailure(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void rowsOfANewerCatalogAreNotForwarded() {
    forwardRequest(false, new ReadRequest(0, 1, 1, Consistency.STRONG, RowRange.ALL, 1));
    listener.onMessage(connection, new Catalog("pair", 2, 1, List.of()));

    respondToLastRequest(new ReadResponse(RowPage.EMPTY, 0));

    assertOnlyFailure(ErrorCode.UNAVAILABLE);
  }
}
