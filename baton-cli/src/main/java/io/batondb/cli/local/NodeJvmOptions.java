package io.batondb.cli.local;

import java.util.List;
import java.util.regex.Pattern;

/** Prints the JVM options that {@code bin/baton} gives a node on a machine of its own. */
public final class NodeJvmOptions {
  /** The options by which {@link JvmSizing} gives a server its share of one machine. */
  private static final Pattern SHARE_OPTION =
      Pattern.compile("-Xm[xsn].*|-XX:ActiveProcessorCount=.*");

  private static final int UNSHARED_CORE_COUNT = 4;

  private NodeJvmOptions() {}

  /** Takes {@code server} or {@code role-store}, and then the user's JVM options. */
  public static void main(String[] arguments) {
    ProcessKind kind = arguments[0].equals("server") ? ProcessKind.SERVER : ProcessKind.ROLE_STORE;
    List<String> userOptions = List.of(arguments).subList(1, arguments.length);
    System.out.println(String.join(" ", createOptions(kind, userOptions)));
  }

  /** Returns options that {@code userOptions} can follow and override. */
  static List<String> createOptions(ProcessKind kind, List<String> userOptions) {
    JvmSizing machine = JvmSizing.measureMachine();
    // Few cores restrict the compiler and the collector only if many JVMs share them.
    var sizing =
        new JvmSizing(Math.max(machine.coreCount(), UNSHARED_CORE_COUNT), machine.memoryBytes());
    return sizing.createOptions(kind, LocalSettings.DEFAULT.withJvmOptions(userOptions)).stream()
        .filter(option -> !userOptions.contains(option))
        .filter(option -> kind != ProcessKind.SERVER || !SHARE_OPTION.matcher(option).matches())
        .toList();
  }
}
