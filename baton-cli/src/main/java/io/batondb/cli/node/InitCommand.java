package io.batondb.cli.node;

import io.batondb.cli.ByteSizes;
import io.batondb.cli.Durations;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.Subcommand;
import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.Limits;
import io.batondb.server.command.InsecureOption;
import io.batondb.server.config.ConfigFiles;
import io.batondb.server.config.PairConfig;
import io.batondb.server.config.RoleStoreConfig;
import io.batondb.server.rolestore.RoleStoreAdmin;
import io.batondb.server.rolestore.RoleStoreMember;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baton init}. */
@Command(
    name = "init",
    description = "Prepares a member of a new role store, or creates a pair in a running one.")
public final class InitCommand implements Subcommand {
  /**
   * Small enough to copy a replica in minutes, and large enough that a server has fewer than 100.
   */
  private static final long PARTITION_BYTES = 32_000_000_000L;

  private static final int MIN_PARTITIONS_PER_SERVER = 4;
  private static final int MIN_PARTITION_COUNT = 16;

  @Option(
      names = "--role-store",
      paramLabel = "FILE",
      description =
          "A member's configuration. Lets it vote with an empty disk: never use it for a replaced disk.")
  @Nullable Path memberFile;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The pair's configuration; see docs/configuration.md.")
  @Nullable Path pairFile;

  @Option(
      names = "--expected-size",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description =
          "The size of one copy of all tables, as in 30TB. Selects the partition count unless the file sets it.")
  long expectedBytes;

  @Option(
      names = "--dry-run",
      description = "Checks the file, prints what would be created, and changes nothing.")
  boolean dryRun;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Durations.Positive.class,
      description = "How long to wait for the role store. Default: 30s.")
  Duration timeout = PairSession.DEFAULT_TIMEOUT;

  @Mixin InsecureOption insecure = new InsecureOption();
  @Mixin OutputOptions output = new OutputOptions();

  /** The output for a pair. {@code pairId} is null after a dry run. */
  record CreatedPair(String pairName, @Nullable String pairId, String active, int partitionCount) {}

  /** Returns a power of two for the pair in {@code config}. */
  static int proposePartitionCount(PairConfig config, long expectedBytes) {
    long serverCount =
        Collections.max(
            config.servers().stream()
                .collect(Collectors.groupingBy(PairConfig.Server::cluster, Collectors.counting()))
                .values());
    int minimum =
        Math.clamp(
            Math.max(
                Math.ceilDiv(expectedBytes, PARTITION_BYTES),
                serverCount * MIN_PARTITIONS_PER_SERVER),
            MIN_PARTITION_COUNT,
            Limits.MAX_PARTITION_COUNT);
    return Integer.highestOneBit(minimum - 1) << 1;
  }

  @Override
  public Integer call() {
    output.requireUsage(
        (memberFile == null) != (pairFile == null),
        "expected either --role-store FILE or --config FILE");
    if (memberFile != null) {
      initializeMember(ConfigFiles.read(memberFile, RoleStoreConfig.class));
    } else if (pairFile != null) {
      createPair(ConfigFiles.read(pairFile, PairConfig.class));
    }
    return ExitStatus.OK;
  }

  private void initializeMember(RoleStoreConfig config) {
    if (!dryRun) {
      RoleStoreMember.initializeDirectory(config);
    }
    output.printResult(
        Map.of("id", config.id(), "dataDirectory", config.dataDirectory().toString()),
        "%s %s for member %d."
            .formatted(
                dryRun ? "Would initialize" : "Initialized", config.dataDirectory(), config.id()));
  }

  private void createPair(PairConfig config) {
    int partitionCount =
        Objects.requireNonNullElse(
            config.partitionCount(), proposePartitionCount(config, expectedBytes));
    String pairId = null;
    if (dryRun) {
      // Building the transaction validates the servers and the partition count.
      Documents.createPair(
          config.name(),
          config.name(),
          config.active(),
          config.createServerInfos(),
          partitionCount);
    } else {
      try (var admin = RoleStoreAdmin.connect(config, insecure.isEnabled(), timeout)) {
        pairId = admin.createPair(config, partitionCount);
      }
    }
    output.printResult(
        new CreatedPair(config.name(), pairId, config.active(), partitionCount),
        "%s pair %s with %d servers and %d partitions, and %s as the Active. The partition count cannot change later."
            .formatted(
                dryRun ? "Would create" : "Created",
                config.name(),
                config.servers().size(),
                partitionCount,
                config.active()));
  }
}
