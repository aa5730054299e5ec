package io.batondb.server.main;

import io.batondb.server.BatonServer;
import io.batondb.server.config.ConfigFiles;
import io.batondb.server.config.ServerConfig;
import io.batondb.server.warmup.ClassResolver;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code baton server}. */
@Command(name = "server", description = "Runs one storage server until it gets SIGTERM or SIGINT.")
public final class ServerCommand implements Callable<Integer> {
  @Mixin NodeOptions options = new NodeOptions();

  @Override
  public Integer call() throws InterruptedException {
    ClassResolver.resolveIfLarge();
    BatonServer server =
        BatonServer.start(
            ConfigFiles.read(options.configFile, ServerConfig.class), options.insecure.isEnabled());
    ClassArchiveWriter.startIfRecording();
    return NodeOptions.awaitShutdown(server::drainDrivers, server::close);
  }
}
