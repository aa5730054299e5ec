package io.batondb.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Divides a machine's cores and memory among the JVMs of a local deployment. */
record JvmSizing(int coreCount, long memoryBytes) {
  /** The rest is for native memory, the page cache and the application under test. */
  private static final double SERVER_HEAP_FRACTION = 0.35;

  private static final int ROLE_STORE_MEMORY_DIVISOR = 16;
  private static final int MIN_HEAP_MEBIBYTES = 256;
  private static final int MAX_HEAP_MEBIBYTES = 4096;

  /**
   * With fewer cores, the optimizing compilers and concurrent collectors of all JVMs would starve
   * the servers.
   */
  private static final int MIN_CORES_FOR_BACKGROUND_WORK = 4;

  /** With the default regions of a small heap, an array for a row of 1 MiB would occupy 2 MiB. */
  private static final String REGION_OPTION = "-XX:G1HeapRegionSize=4m";

  private static final Pattern COLLECTOR_OPTION = Pattern.compile("-XX:\\+Use\\w+GC");

  static JvmSizing measureMachine() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new JvmSizing(Runtime.getRuntime().availableProcessors(), system.getTotalMemorySize());
  }

  List<String> createOptions(ProcessKind kind, LocalSettings settings) {
    // Without its memory-mapped counters, a JVM cannot stall on a disk that is busy with fsync.
    var options =
        new ArrayList<>(
            List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "-Dio.netty.leakDetection.level=disabled"));
    if (kind == ProcessKind.ROLE_STORE || coreCount < MIN_CORES_FOR_BACKGROUND_WORK) {
      options.add("-XX:TieredStopAtLevel=1");
    }
    options.addAll(
        switch (kind) {
          case SERVER -> createServerOptions(settings);
          case ROLE_STORE ->
              List.of(
                  "-Xms32m",
                  "-Xmx" + computeRoleStoreHeapMebibytes() + "m",
                  "-XX:+UseSerialGC",
                  limitCores(2));
          case LINK ->
              List.of(
                  "-Xms32m",
                  "-Xmx384m",
                  "-XX:MaxDirectMemorySize=512m",
                  "-XX:+UseSerialGC",
                  limitCores(coreCount / 8));
        });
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
    var options =
        new ArrayList<>(
            List.of(
                "-Xmx" + heapMebibytes + "m",
                limitCores(Math.max(2, coreCount / settings.serverCount())),
                "-XX:+UseCompactObjectHeaders"));
    // The compiler must keep the branches that only a role change takes, or the first switchover
    // discards the compiled write path. See journal/switchover-wait.md.
    options.addAll(
        List.of(
            "-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0", "-XX:-UseTypeSpeculation"));

    if (settings.jvmOptions().stream().noneMatch(COLLECTOR_OPTION.asMatchPredicate())) {
      options.addAll(
          coreCount < MIN_CORES_FOR_BACKGROUND_WORK
              ? List.of("-XX:+UseSerialGC")
              : List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=40", REGION_OPTION));
    }
    options.addAll(settings.jvmOptions());
    return options;
  }

  /** A member may share its machine with a server. Its heap grows only as far as it needs. */
  private int computeRoleStoreHeapMebibytes() {
    return Math.clamp(
        (memoryBytes / ROLE_STORE_MEMORY_DIVISOR) >> 20, MIN_HEAP_MEBIBYTES, MAX_HEAP_MEBIBYTES);
  }

  private String limitCores(int limit) {
    return "-XX:ActiveProcessorCount=" + Math.clamp(limit, 1, coreCount);
  }
}
