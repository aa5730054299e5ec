package io.batondb.storage.rows;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * Lets threads that write files yield the CPU to those that answer requests. The JVM ignores thread
 * priorities on Linux.
 */
final class BackgroundPriority {
  private static final int PRIO_PROCESS = 0;
  private static final int NICENESS = 10;

  private BackgroundPriority() {}

  /** Does nothing on other systems, where the call would affect the whole process. */
  static void lowerCurrentThread() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle setPriority =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setpriority"),
            FunctionDescriptor.ofVoid(
                ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
    try {
      setPriority.invokeExact(PRIO_PROCESS, 0, NICENESS);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call setpriority", e);
    }
  }
}
