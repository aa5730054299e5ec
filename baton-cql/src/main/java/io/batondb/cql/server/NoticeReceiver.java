package io.batondb.cql.server;

import io.batondb.protocol.Message;
import io.batondb.protocol.Permission;
import io.batondb.protocol.message.CqlNotice;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;

/**
 * Passes the notices of other servers to {@code server}, and everything else to {@code gateway}.
 */
public record NoticeReceiver(CqlServer server, ConnectionListener gateway)
    implements ConnectionListener {
  @Override
  public void onMessage(Connection connection, Message message) {
    if (message instanceof CqlNotice notice
        && connection.getCaller().hasPermission(Permission.SERVER)) {
      server.receiveNotice(notice);
      connection.send(notice);
    } else {
      gateway.onMessage(connection, message);
    }
  }

  @Override
  public void onClose(Connection connection) {
    gateway.onClose(connection);
  }
}
