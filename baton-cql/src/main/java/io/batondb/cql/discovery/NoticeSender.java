package io.batondb.cql.discovery;

import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.CqlNotice;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Sends a notice once to every other server that has a CQL port, on a connection of its own. */
public record NoticeSender(Scheduler scheduler, Transport transport) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /**
   * Returns a future that completes once every server has confirmed {@code notice}, or its id has
   * been passed to {@code onUnreachable}.
   */
  public CompletableFuture<Void> sendNotice(
      Topology topology, CqlNotice notice, IntConsumer onUnreachable) {
    return CompletableFuture.allOf(
        topology.servers().stream()
            .filter(server -> server.cqlAddress() != null && server.id() != notice.serverId())
            .map(server ->
                sendToServer(server, notice)
                    .thenAccept(confirmed -> {
                      if (!confirmed) {
                        onUnreachable.accept(server.id());
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Boolean> sendToServer(ServerInfo server, CqlNotice notice) {
    var confirmed = new CompletableFuture<Boolean>();
    Connection connection =
        transport.connect(
            server.address(),
            Lane.GATEWAY,
            new ConnectionListener() {
              @Override
              public void onMessage(Connection source, Message message) {
                confirmed.complete(message.equals(notice));
                source.close();
              }

              @Override
              public void onClose(Connection source) {
                confirmed.complete(false);
              }
            });
    connection.send(notice);
    scheduler.schedule(TIMEOUT, connection::close);
    return confirmed;
  }
}
