package io.batondb.server.main;

import com.sun.management.OperatingSystemMXBean;
import io.batondb.server.warmup.ClassResolver;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The JVM options of a node on a machine of its own. The user's options follow and override. */
public final class NodeJvmOptions {
  /** The options of every long-running process. */
  public static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          // Without its memory-mapped counters, a JVM cannot stall on a disk busy with fsync.
          "-XX:-UsePerfData",
          "-Dio.netty.leakDetection.level=disabled");

  /**
   * The variables of a node, unless its caller sets them. With its default of eight arenas per
   * core, glibc keeps ever more partly used pages. See journal/native-memory-growth.md.
   */
  public static final Map<String, String> DEFAULT_ENVIRONMENT = Map.of("MALLOC_ARENA_MAX", "4");

  private static final int ROLE_STORE_MEMORY_DIVISOR = 16;
  private static final int ROLE_STORE_MIN_HEAP_MEBIBYTES = 256;
  private static final int ROLE_STORE_MAX_HEAP_MEBIBYTES = 4096;
  private static final int ROLE_STORE_CORE_COUNT = 2;

  /** With the default regions of a small heap, an array for a row of 1 MiB would occupy 2 MiB. */
  private static final String REGION_OPTION = "-XX:G1HeapRegionSize=4m";

  private static final Pattern COLLECTOR_OPTION = Pattern.compile("-XX:\\+Use\\w+GC");

  private static final Pattern INITIAL_HEAP_OPTION =
      Pattern.compile("-Xms.*|-XX:Initial(HeapSize|RAMPercentage)=.*");

  /** The JVM limits the initial heap to the maximum. Only Linux has the option for huge pages. */
  private static final List<String> RESERVED_HEAP_OPTIONS =
      Stream.concat(
              Stream.of(
                  "-XX:InitialRAMPercentage=100",
                  "-XX:MaxHeapFreeRatio=100",
                  HeapPopulator.isSupported(
                          System.getProperty("os.name"), System.getProperty("os.version"))
                      ? "-D" + HeapPopulator.ENABLED_PROPERTY + "=true"
                      : "-XX:+AlwaysPreTouch"),
              System.getProperty("os.name").equals("Linux")
                  ? Stream.of("-XX:+UseTransparentHugePages")
                  : Stream.empty())
          .toList();

  private NodeJvmOptions() {}

  /**
   * Prints one line of options and one with the class path, for {@code bin/baton}. Takes {@code
   * server} or {@code role-store}, the directory for a {@link ClassArchive}, and then the user's
   * JVM options.
   */
  public static void main(String[] arguments) {
    String classPath = NodeClassPath.formatWithoutTools();
    List<String> userOptions = List.of(arguments).subList(2, arguments.length);
    var options = new ArrayList<String>();
    if (arguments[0].equals("server")) {
      options.addAll(createDedicatedServerOptions(userOptions));
      options.addAll(
          ClassArchive.createOptions(
              Path.of(arguments[1]),
              classPath,
              Stream.concat(options.stream(), userOptions.stream()).toList(),
              measureMemoryBytes()));
    } else {
      options.addAll(createRoleStoreOptions(ROLE_STORE_CORE_COUNT, measureMemoryBytes()));
    }
    System.out.println(String.join(" ", options));
    System.out.println(classPath);
  }

  public static long measureMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /**
   * Returns the options of a server that has its machine to itself. It reserves its whole heap at
   * start, because a heap that grows takes its page faults when a backlog builds up. See
   * journal/jvm-options.md.
   */
  static List<String> createDedicatedServerOptions(List<String> laterOptions) {
    List<String> options = createServerOptions(laterOptions);
    // A heap that can grow would touch its new pages inside a collection's pause.
    if (laterOptions.stream().anyMatch(INITIAL_HEAP_OPTION.asMatchPredicate())) {
      return options;
    }
    return Stream.concat(options.stream(), RESERVED_HEAP_OPTIONS.stream()).toList();
  }

  /** Omits the collector if {@code laterOptions} select one, because a JVM rejects two. */
  public static List<String> createServerOptions(List<String> laterOptions) {
    var options = new ArrayList<>(COMMON_OPTIONS);
    options.add("-XX:+UseCompactObjectHeaders");
    // glibc otherwise keeps the peak of every arena resident. See journal/ageing.md.
    options.add("-XX:TrimNativeHeapInterval=30000");
    // The compiler must keep the branches that only a role change takes, or the first switchover
    // discards the compiled write path. See journal/switchover-wait.md.
    options.addAll(
        List.of(
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            "-XX:-UseTypeSpeculation",
            // The same for the branches of method handles, as in the equals method of a record.
            "-Djava.lang.invoke.MethodHandle.PROFILE_GWT=false"));
    options.addAll(ClassResolver.JVM_OPTIONS);
    if (!selectsCollector(laterOptions)) {
      options.addAll(List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=40", REGION_OPTION));
    }
    return options;
  }

  /** A member may share its machine with a server. Its heap grows only as far as it needs. */
  public static List<String> createRoleStoreOptions(int coreCount, long memoryBytes) {
    int heapMebibytes =
        Math.clamp(
            (memoryBytes / ROLE_STORE_MEMORY_DIVISOR) >> 20,
            ROLE_STORE_MIN_HEAP_MEBIBYTES,
            ROLE_STORE_MAX_HEAP_MEBIBYTES);
    var options = new ArrayList<>(COMMON_OPTIONS);
    options.addAll(
        List.of(
            "-XX:TieredStopAtLevel=1",
            "-Xms32m",
            "-Xmx" + heapMebibytes + "m",
            "-XX:+UseSerialGC",
            "-XX:ActiveProcessorCount=" + Math.min(ROLE_STORE_CORE_COUNT, coreCount)));
    return options;
  }

  public static boolean selectsCollector(List<String> options) {
    return options.stream().anyMatch(COLLECTOR_OPTION.asMatchPredicate());
  }
}
