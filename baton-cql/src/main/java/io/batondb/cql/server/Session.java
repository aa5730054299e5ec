package io.batondb.cql.server;

import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.EventType;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.Error;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.Ready;
import com.datastax.oss.protocol.internal.response.Supported;
import io.batondb.cql.discovery.Driver;
import io.batondb.cql.discovery.PeerDirectory;
import io.batondb.cql.discovery.PeerList;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.system.HostRows;
import io.batondb.cql.system.SystemView;
import io.batondb.protocol.Caller;
import io.batondb.protocol.Permission;
import io.batondb.protocol.schema.QualifiedName;
import io.batondb.transport.BufferBudget;
import io.batondb.transport.TransportSecurity;
import io.netty.channel.socket.SocketChannel;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state of one connection: its caller, its driver, its keyspace and its events. */
final class Session implements FrameHandler.Listener {
  private static final int EVENT_STREAM_ID = -1;
  private static final Set<String> EVENT_TYPES =
      Set.of(EventType.SCHEMA_CHANGE, EventType.STATUS_CHANGE, EventType.TOPOLOGY_CHANGE);
  private static final Supported SUPPORTED =
      new Supported(
          Map.of(
              Startup.CQL_VERSION_KEY,
              List.of(HostRows.CQL_VERSION),
              Startup.COMPRESSION_KEY,
              List.of(),
              "PROTOCOL_VERSIONS",
              List.of("4/v4")));

  /** What all connections of a port share. */
  record Services(
      TransportSecurity security,
      Backend backend,
      PeerDirectory directory,
      int maxFrameBytes,
      BufferBudget buffers,
      RequestBudget requests,
      ArrivalClock arrivals,
      Consumer<Outcome> onOutcome) {}

  private final SocketChannel socket;
  private final Services services;
  private final FrameHandler frames;
  private final Set<String> eventTypes = new HashSet<>();
  private Caller caller = Caller.ANONYMOUS;
  private Driver driver = Driver.OTHER;
  private String keyspace = QualifiedName.DEFAULT_KEYSPACE;
  private long clientHash;
  private @Nullable PeerList peers;
  private int pendingCount;
  private boolean started;
  private boolean closingWhenIdle;

  /** Adds its handler to {@code socket}. */
  Session(SocketChannel socket, Services services) {
    this.socket = socket;
    this.services = services;
    frames = new FrameHandler(socket, this, services.maxFrameBytes(), services.buffers());
    socket.pipeline().addLast(frames);
  }

  Caller getCaller() {
    return caller;
  }

  Driver getDriver() {
    return driver;
  }

  String getKeyspace() {
    return keyspace;
  }

  void setKeyspace(String name) {
    keyspace = name;
  }

  boolean isControlConnection() {
    return !eventTypes.isEmpty();
  }

  boolean isStarted() {
    return started;
  }

  @Override
  public void onRequest(Frame frame) {
    try {
      if (frame.message instanceof Options) {
        sendResponse(frame.streamId, SUPPORTED);
      } else if (!started) {
        startSession(frame.message);
        sendResponse(frame.streamId, new Ready());
      } else if (frame.message instanceof Register register) {
        registerEvents(frame.streamId, register.eventTypes);
      } else if (closingWhenIdle) {
        sendResponse(
            frame.streamId,
            new Error(ErrorCode.IS_BOOTSTRAPPING, "the server is closing this connection"));
      } else {
        pendingCount++;
        long arrivalNanos = services.arrivals().estimateArrivalNanos(System.nanoTime());
        new Request(this, services.backend(), services.requests(), frame, arrivalNanos).start();
      }
    } catch (RuntimeException e) {
      onInvalidFrame(frame.streamId, e);
    }
  }

  @Override
  public void onInvalidFrame(int streamId, RuntimeException failure) {
    sendResponse(streamId, ErrorResponses.createError(failure));
  }

  private void startSession(Message message) {
    if (!(message instanceof Startup startup)) {
      throw CqlException.protocol(
          "unexpected message with opcode=%d, expecting STARTUP or OPTIONS", message.opcode);
    }
    caller = services.security().authenticate(socket);
    if (!caller.hasPermission(Permission.MONITOR)) {
      throw caller.createRefusal(Permission.MONITOR, "a CQL connection");
    }
    if (startup.options.containsKey(Startup.COMPRESSION_KEY)) {
      throw CqlException.protocol(
          "BatonDB does not support compression; turn it off in the driver");
    }
    driver = Driver.fromName(startup.options.get("DRIVER_NAME"));
    clientHash =
        Objects.requireNonNullElse(
                startup.options.get("CLIENT_ID"),
                socket.remoteAddress().getAddress().getHostAddress())
            .hashCode();
    started = true;
  }

  private void registerEvents(int streamId, List<String> types) {
    if (!EVENT_TYPES.containsAll(types)) {
      throw CqlException.protocol("eventTypes=%s must be among %s", types, EVENT_TYPES);
    }
    PeerList list = updatePeers();
    eventTypes.addAll(types);
    sendResponse(streamId, new Ready());
    sendEvents(list.listMissedEvents());
  }

  SystemView createSystemView() {
    return new SystemView(
        services.backend().getPairName(), services.backend().getCatalog(), updatePeers());
  }

  /** Tells a control connection of the changes of its servers. */
  void sendPeerEvents() {
    if (isControlConnection()) {
      updatePeers();
    }
  }

  private PeerList updatePeers() {
    if (peers == null) {
      peers =
          new PeerList(
              services.directory(), driver, clientHash, socket.localAddress(), System.nanoTime());
    }
    sendEvents(peers.updatePeers(System.nanoTime()));
    return peers;
  }

  /** Sends those of {@code events} that the driver has registered for. */
  void sendEvents(List<Event> events) {
    for (Event event : events) {
      if (eventTypes.contains(event.type)) {
        frames.sendFrame(EVENT_STREAM_ID, event, Map.of(), List.of());
      }
    }
  }

  private void sendResponse(int streamId, Message message) {
    pendingCount++;
    finishRequest(streamId, message, Map.of(), List.of());
  }

  void finishRequest(
      int streamId, Message message, Map<String, ByteBuffer> payload, List<String> warnings) {
    services.onOutcome().accept(Outcome.fromResponse(message));
    frames.sendFrame(streamId, message, payload, warnings);
    if (--pendingCount == 0 && closingWhenIdle) {
      frames.closeAfterOutput();
    }
  }

  /** Refuses new requests, and closes the connection once the others have been answered. */
  void closeWhenIdle() {
    closingWhenIdle = true;
    if (pendingCount == 0) {
      frames.closeAfterOutput();
    }
  }
}
