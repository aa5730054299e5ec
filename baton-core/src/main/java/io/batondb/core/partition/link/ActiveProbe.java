package io.batondb.core.partition.link;

import io.batondb.core.partition.ShardContext;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.message.InboundProducersRequest;
import java.util.Objects;

/**
 * Confirms by strong reads that a router's view of a link's target is current. A source that is cut
 * off learns neither of a failover nor of a new table.
 */
final class ActiveProbe {
  private static final long INTERVAL_MILLIS = 500;
  private static final long MAX_CURRENT_AGE_MILLIS = 2000;
  private static final InboundProducersRequest REQUEST = new InboundProducersRequest(0, 0);

  private final ShardContext context;
  private final Router router;
  private boolean running;
  private boolean confirmed;
  private long sentAtNanos;
  private long confirmedAtNanos;

  ActiveProbe(ShardContext context, Router router) {
    this.context = context;
    this.router = router;
    sentAtNanos = context.getNanoTime();
    confirmedAtNanos = sentAtNanos;
  }

  void sendProbeIfDue() {
    if (running || context.getElapsedMillis(sentAtNanos) < INTERVAL_MILLIS) {
      return;
    }
    running = true;
    sentAtNanos = context.getNanoTime();
    router.call(
        Destination.OWNER_LEADER,
        REQUEST,
        InboundProducersRequest.Response.class,
        Router.NO_DEADLINE,
        this::handleResponse,
        _ -> running = false);
  }

  private void handleResponse(InboundProducersRequest.Response response) {
    running = false;
    if (Objects.requireNonNull(router.getView()).catalog().version() >= response.catalogVersion()) {
      confirmed = true;
      confirmedAtNanos = sentAtNanos;
    }
  }

  boolean isViewCurrent() {
    return confirmed && getUnconfirmedMillis() <= MAX_CURRENT_AGE_MILLIS;
  }

  long getUnconfirmedMillis() {
    return context.getElapsedMillis(confirmedAtNanos);
  }
}
