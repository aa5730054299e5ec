package io.batondb.server.rolestore;

import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.Address;
import io.batondb.protocol.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.Stat;

/**
 * A ZooKeeper session with one member. It dials until it connects, and is discarded after its first
 * failure. Requests are sent at most once and are answered in order. No method blocks, and all
 * callbacks run on the owner thread.
 */
final class MemberSession {
  /** The client disconnects from a silent member after two thirds of this. */
  private static final int SESSION_TIMEOUT_MILLIS = 4_500;

  private static final int MAX_RESPONSE_BYTES = 64 << 20;

  /** Receives the events of sessions that are not closed. */
  interface Listener {
    void onConnected(MemberSession session);

    void onLost(MemberSession session, String cause);

    void onDocumentChanged(String path);
  }

  private final String member;
  private final DocumentNodes nodes;
  private final Executor owner;
  private final Listener listener;
  private final ZooKeeper client;
  private boolean connected;
  private boolean closed;
  private long responseCount;

  MemberSession(
      String member, Address address, DocumentNodes nodes, Executor owner, Listener listener) {
    this.member = member;
    this.nodes = nodes;
    this.owner = owner;
    this.listener = listener;
    var config = new ZKClientConfig();
    config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    config.setProperty(ZKClientConfig.JUTE_MAXBUFFER, String.valueOf(MAX_RESPONSE_BYTES));
    nodes.login().configureClient(config);
    Watcher watcher = event -> owner.execute(() -> handleEvent(event));
    try {
      client =
          new ZooKeeper(
              address.toString(),
              SESSION_TIMEOUT_MILLIS,
              watcher,
              false,
              new SingleHost(address),
              config);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create a client for member=" + member, e);
    }
  }

  String getMember() {
    return member;
  }

  boolean isConnected() {
    return connected;
  }

  long getResponseCount() {
    return responseCount;
  }

  private void handleEvent(WatchedEvent event) {
    if (closed) {
      return;
    }
    if (event.getType() != Watcher.Event.EventType.None) {
      if (!nodes.rootPath().equals(event.getPath())) {
        listener.onDocumentChanged(DocumentNodes.getDocumentPath(event.getPath()));
      }
    } else if (event.getState() == Watcher.Event.KeeperState.SyncConnected) {
      connected = true;
      listener.onConnected(this);
    } else {
      listener.onLost(this, event.getState().toString());
    }
  }

  /**
   * Runs {@code onSuccess} if {@code resultCode} is OK or tolerated, and fails the session
   * otherwise.
   */
  private void handleResult(int resultCode, Set<Code> toleratedCodes, Runnable onSuccess) {
    owner.execute(() -> {
      responseCount++;
      Code code = Code.get(resultCode);
      if (closed) {
        return;
      }
      if (code == Code.OK || toleratedCodes.contains(code)) {
        onSuccess.run();
      } else {
        listener.onLost(this, String.valueOf(code));
      }
    });
  }

  /**
   * Creates the root node if it is missing, and subscribes to all documents. Even a refused
   * creation goes through the quorum, so later reads see all that an earlier session has committed.
   */
  void subscribe() {
    for (String path : nodes.listRootAndAncestors()) {
      client.create(
          path,
          new byte[0],
          path.equals(nodes.rootPath())
              ? nodes.login().getDocumentAcl()
              : nodes.login().getAncestorAcl(),
          CreateMode.PERSISTENT,
          (code, node, context, name) ->
              handleResult(code, Set.of(Code.NODEEXISTS, Code.NOAUTH), () -> {}),
          null);
    }
    client.addWatch(
        nodes.rootPath(),
        AddWatchMode.PERSISTENT_RECURSIVE,
        (code, node, context) -> handleResult(code, Set.of(), () -> {}),
        null);
  }

  /** A ZooKeeper that is not embedded has no usage, and {@code onRead} is then not called. */
  void readUsage(Consumer<MemberUsage> onRead) {
    client.getData(
        MemberUsage.NODE_PATH,
        false,
        (code, node, context, data, stat) -> {
          if (data != null && data.length > 0) {
            MemberUsage usage = Json.decode(data, MemberUsage.class);
            owner.execute(() -> onRead.accept(usage));
          }
        },
        null);
  }

  void listDocuments(Consumer<List<String>> onPaths) {
    client.getChildren(
        nodes.rootPath(),
        false,
        (code, node, context, children) ->
            handleResult(
                code,
                Set.of(),
                () ->
                    onPaths.accept(
                        children.stream().map(DocumentNodes::getDocumentPath).sorted().toList())),
        null);
  }

  void readDocument(String path, Consumer<RoleStore.Document> onRead) {
    client.getData(
        nodes.getNodePath(path),
        false,
        (code, node, context, data, stat) ->
            handleResult(
                code,
                Set.of(Code.NONODE),
                () -> onRead.accept(DocumentNodes.createDocument(path, stat, data))),
        null);
  }

  /**
   * Sends one request. The leader logs it to a quorum even if it only checks, or if it conflicts.
   */
  void commit(List<RoleStore.Operation> operations, Consumer<RoleStore.Outcome> onOutcome) {
    List<Op> transaction = operations.stream().map(nodes::convertOperation).toList();
    client.multi(
        transaction,
        (code, node, context, results) ->
            handleResult(
                code,
                Set.of(Code.BADVERSION, Code.NONODE, Code.NODEEXISTS),
                () ->
                    onOutcome.accept(
                        code == Code.OK.intValue()
                            ? RoleStore.Outcome.COMMITTED
                            : RoleStore.Outcome.CONFLICT)),
        null);
  }

  /**
   * The leader stamps each write with its wall clock. The root node is empty and is no document.
   */
  void readClock(Consumer<Optional<Long>> onTimeMillis) {
    client.setData(
        nodes.rootPath(),
        new byte[0],
        -1,
        (code, node, context, stat) ->
            handleResult(
                code,
                Set.of(Code.NOAUTH),
                () -> onTimeMillis.accept(Optional.ofNullable(stat).map(Stat::getMtime))),
        null);
  }

  /**
   * Suppresses all further callbacks, and ends the session on another thread, because that blocks.
   */
  void close() {
    closed = true;
    Thread.ofVirtual()
        .name("role-store-close")
        .start(() -> {
          try {
            client.close();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  /** Resolves the address for every attempt, and omits the default provider's delay of a second. */
  private record SingleHost(Address address) implements HostProvider {
    @Override
    public int size() {
      return 1;
    }

    @Override
    public InetSocketAddress next(long spinDelay) {
      return address.resolve();
    }

    @Override
    public void onConnected() {}

    @Override
    public boolean updateServerList(
        Collection<InetSocketAddress> addresses, InetSocketAddress current) {
      return false;
    }
  }
}
