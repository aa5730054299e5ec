package io.batondb.server.main;

import io.batondb.server.config.ConfigFiles;
import io.batondb.server.config.RoleStoreConfig;
import io.batondb.server.rolestore.RoleStoreMember;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code baton role-store}. */
@Command(
    name = "role-store",
    description = "Runs one member of the role store until it gets SIGTERM or SIGINT.")
public final class RoleStoreCommand implements Callable<Integer> {
  @Mixin NodeOptions options = new NodeOptions();

  @Override
  public Integer call() throws InterruptedException {
    RoleStoreMember member =
        RoleStoreMember.start(
            ConfigFiles.read(options.configFile, RoleStoreConfig.class),
            options.insecure.isEnabled());
    return NodeOptions.awaitShutdown(() -> {}, member::close);
  }
}
