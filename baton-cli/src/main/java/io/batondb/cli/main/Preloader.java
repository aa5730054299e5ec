package io.batondb.cli.main;

import io.batondb.cli.ClientConfig;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.server.config.ConfigFiles;
import io.batondb.transport.NettyRuntime;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Initializes Netty and Jackson on other cores while picocli parses the arguments. Each of the
 * three takes about a third of a short command's time. See journal/interfaces.md.
 */
final class Preloader {
  private static final Set<String> UNCONNECTED_COMMANDS = Set.of("certs", "local");

  private Preloader() {}

  /**
   * Returns the threads that it has started, which are none for a command that does not connect.
   */
  static List<Thread> startThreads(String[] arguments) {
    if (arguments.length == 0
        || arguments[0].startsWith("-")
        || UNCONNECTED_COMMANDS.contains(arguments[0])) {
      return List.of();
    }
    // A thread that logs while another one initializes SLF4J would print a notice.
    LoggerFactory.getILoggerFactory();
    return List.of(
        Thread.ofPlatform().daemon().start(Preloader::preloadJackson),
        Thread.ofPlatform().daemon().start(Preloader::preloadNetty));
  }

  /**
   * The command must not run earlier: concurrent initialization of one library's classes can
   * deadlock.
   */
  static void joinThreads(List<Thread> threads) {
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Creating a reader builds its deserializer. */
  private static void preloadJackson() {
    Stream.of(Topology.class, Catalog.class, RoleRecord.class).forEach(Json.MAPPER::readerFor);
    Json.encode(new AdminRequest.GetCatalog());
    ConfigFiles.prepareReader(ClientConfig.class);
  }

  private static void preloadNetty() {
    ByteBufAllocator.DEFAULT.ioBuffer().release();
    NettyRuntime.create("preloader", MessageCodec.CLIENT, 0, Map.of()).close();
  }
}
