package io.batondb.cli.admin;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SessionOptions;
import io.batondb.core.control.topology.ServerChanges;
import io.batondb.protocol.Address;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.server.config.ConfigFiles;
import io.batondb.server.config.PairConfig;
import io.batondb.server.rolestore.RoleStoreAdmin;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton node set-address}. */
@Command(name = "set-address", description = "Gives a server new addresses. It keeps its data.")
final class SetAddressCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME")
  String name = "";

  @Mixin AddressOptions addresses = new AddressOptions();

  @Option(
      names = "--pair-config",
      paramLabel = "FILE",
      description =
          "The file that 'init' took. Changes its role store directly, for when no server can be reached.")
  @Nullable Path pairFile;

  @Mixin SessionOptions connection = new SessionOptions();
  @Mixin OutputOptions output = new OutputOptions();

  /** The addresses under which the others reach a server. */
  static final class AddressOptions {
    @Option(
        names = "--address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "Where the others reach the binary protocol.")
    String address = "";

    @Option(names = "--http-address", required = true, paramLabel = "HOST:PORT")
    String httpAddress = "";

    @Option(
        names = "--cql-address",
        paramLabel = "HOST:PORT",
        description =
            "Where Cassandra's drivers reach it. Without this, they are not told of the server.")
    @Nullable String cqlAddress;
  }

  @Override
  public Integer call() throws InterruptedException {
    output.parseUsage(() -> Address.parse("--address", addresses.address));
    output.parseUsage(() -> Address.parse("--http-address", addresses.httpAddress));
    output.requireUsage(
        !addresses.address.equals(addresses.httpAddress),
        "--address and --http-address must differ");
    Topology topology =
        pairFile == null
            ? changeThroughServer()
            : changeRoleStore(ConfigFiles.read(pairFile, PairConfig.class));
    output.printResult(
        topology.getServer(name),
        "%s now has the address %s. Start it there, and update the seeds and load balancers that name its old address."
            .formatted(name, addresses.address));
    return ExitStatus.OK;
  }

  private Topology changeThroughServer() throws InterruptedException {
    try (PairSession session = connection.openSession()) {
      return session.call(createRequest(session.usesTls()), Topology.class);
    }
  }

  private Topology changeRoleStore(PairConfig config) {
    try (var admin =
        RoleStoreAdmin.connect(config, connection.isInsecure(), connection.getTimeout())) {
      return admin.changeTopology(topology ->
          ServerChanges.setAddress(topology, createRequest(config.tlsDirectory() != null)));
    }
  }

  private AdminRequest.SetServerAddress createRequest(boolean tls) {
    return new AdminRequest.SetServerAddress(
        name,
        addresses.address,
        PairConfig.formatHttpUrl(addresses.httpAddress, tls),
        addresses.cqlAddress);
  }
}
