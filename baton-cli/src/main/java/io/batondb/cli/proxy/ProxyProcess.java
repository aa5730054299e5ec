package io.batondb.cli.proxy;

import io.batondb.protocol.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entry point of a link's process, and its control endpoint.
 *
 * <p>The settings live in a file, so they survive a restart. The control endpoint listens on
 * loopback and reads nothing: a connection makes the process apply the file and answer with its
 * content.
 */
public final class ProxyProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProxyProcess.class);
  private static final int CONTROL_TIMEOUT_MILLIS = 30_000;
  private static final long MEMORY_BUDGET_BYTES = 256L << 20;

  private ProxyProcess() {}

  /** Takes the paths of a {@link ProxyConfig} and of its {@link NetworkConditions}, both JSON. */
  public static void main(String[] arguments) throws IOException {
    ProxyConfig config = Json.MAPPER.readValue(Path.of(arguments[0]), ProxyConfig.class);
    Path settingsFile = Path.of(arguments[1]);
    int threadCount = Runtime.getRuntime().availableProcessors();
    try (var control = new ServerSocket(config.controlPort(), 0, SiteProxy.LOOPBACK);
        var proxy = new SiteProxy(readSettings(settingsFile), threadCount, MEMORY_BUDGET_BYTES)) {
      config.forwardRoutes().forEach(proxy::bindForwardRoute);
      config.reverseRoutes().forEach(proxy::bindReverseRoute);
      while (true) {
        try (Socket socket = control.accept()) {
          NetworkConditions settings = readSettings(settingsFile);
          proxy.applySettings(settings);
          LOGGER.info("applied {}", settings);
          socket.getOutputStream().write(Json.encode(settings));
        } catch (IOException | RuntimeException exception) {
          LOGGER.warn("cannot apply {}", settingsFile, exception);
          // The cause may be a lack of file descriptors, which fails every accept at once.
          LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
      }
    }
  }

  public static NetworkConditions readSettings(Path settingsFile) {
    return Json.MAPPER.readValue(settingsFile, NetworkConditions.class);
  }

  /** Makes the process at {@code controlPort} apply its settings file, and returns once it has. */
  public static void reloadSettings(int controlPort) throws IOException {
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(SiteProxy.LOOPBACK, controlPort), CONTROL_TIMEOUT_MILLIS);
      socket.setSoTimeout(CONTROL_TIMEOUT_MILLIS);
      if (socket.getInputStream().readAllBytes().length == 0) {
        throw new IOException(
            "the link at controlPort=%d did not apply its settings".formatted(controlPort));
      }
    }
  }
}
