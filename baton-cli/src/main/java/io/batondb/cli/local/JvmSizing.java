package io.batondb.cli.local;

import io.batondb.server.main.NodeJvmOptions;
import io.batondb.storage.rows.RowStoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Divides a machine's cores and memory among the JVMs of a local deployment. */
record JvmSizing(int coreCount, long memoryBytes) {
  /** The rest is for native memory, the page cache and the application under test. */
  private static final double SERVER_HEAP_FRACTION = 0.35;

  private static final int MIN_HEAP_MEBIBYTES = 256;
  private static final int MAX_HEAP_MEBIBYTES = 4096;

  /**
   * With fewer cores, the optimizing compilers and concurrent collectors of all JVMs would starve
   * the servers.
   */
  private static final int MIN_CORES_FOR_BACKGROUND_WORK = 4;

  static JvmSizing measureMachine() {
    return new JvmSizing(
        Runtime.getRuntime().availableProcessors(), NodeJvmOptions.measureMemoryBytes());
  }

  List<String> createOptions(ProcessKind kind, LocalSettings settings) {
    return switch (kind) {
      case SERVER -> createServerOptions(settings);
      case ROLE_STORE -> NodeJvmOptions.createRoleStoreOptions(coreCount, memoryBytes);
      case LINK -> createProxyOptions();
    };
  }

  private List<String> createProxyOptions() {
    var options = new ArrayList<>(NodeJvmOptions.COMMON_OPTIONS);
    options.addAll(
        List.of("-Xms32m", "-Xmx384m", "-XX:MaxDirectMemorySize=512m", "-XX:+UseSerialGC"));
    options.addAll(limitCores(coreCount / 8));
    return options;
  }

  private List<String> createServerOptions(LocalSettings settings) {
    int totalCount = Stream.of(Site.values()).mapToInt(settings::getServerCount).sum();
    int heapMebibytes =
        Math.clamp(
            (long) (memoryBytes * SERVER_HEAP_FRACTION / totalCount) >> 20,
            MIN_HEAP_MEBIBYTES,
            MAX_HEAP_MEBIBYTES);
    // A server sizes its threads from this count. One cluster may use every core, because the
    // Active does most of the work.
    var overrides = new ArrayList<>(limitCores(Math.max(2, coreCount / settings.serverCount())));
    overrides.add("-Xmx" + heapMebibytes + "m");
    overrides.add("-D" + RowStoreSettings.MEMORY_PROPERTY + "=" + memoryBytes / totalCount);
    if (coreCount < MIN_CORES_FOR_BACKGROUND_WORK
        && !NodeJvmOptions.selectsCollector(settings.jvmOptions())) {
      overrides.add("-XX:+UseSerialGC");
    }
    overrides.addAll(settings.jvmOptions());
    return Stream.concat(NodeJvmOptions.createServerOptions(overrides).stream(), overrides.stream())
        .toList();
  }

  private List<String> limitCores(int limit) {
    String countOption = "-XX:ActiveProcessorCount=" + Math.clamp(limit, 1, coreCount);
    return coreCount < MIN_CORES_FOR_BACKGROUND_WORK
        ? List.of(countOption, "-XX:TieredStopAtLevel=1")
        : List.of(countOption);
  }
}
