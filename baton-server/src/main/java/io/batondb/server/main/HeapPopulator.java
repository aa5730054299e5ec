package io.batondb.server.main;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Takes the page faults of the reserved heap on a background thread while the server starts. {@code
 * -XX:+AlwaysPreTouch} takes them before {@code main}, which delays a restart by about a second for
 * each GiB. See journal/jvm-options.md.
 */
final class HeapPopulator {
  /** {@link NodeJvmOptions} sets this system property in place of {@code AlwaysPreTouch}. */
  static final String ENABLED_PROPERTY = "batondb.populateHeap";

  /** Faults pages in as a write would, but changes no byte, so the JVM may be using them. */
  private static final int MADV_POPULATE_WRITE = 23;

  private static final int[] MIN_LINUX_VERSION = {5, 14};
  private static final Pattern KERNEL_VERSION = Pattern.compile("(\\d{1,4})\\.(\\d{1,4})");

  /** A line of {@code /proc/self/maps} for private, writable memory without a file. */
  private static final Pattern ANONYMOUS_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p \\S+ \\S+ 0 *");

  /** The mappings of the heap's generations are larger than this fraction of it. */
  private static final int MIN_MAPPING_DIVISOR = 8;

  /** One huge page, because a call delays every {@code mmap} of the process. */
  static final long CHUNK_BYTES = 2 << 20;

  /**
   * Untouched memory of a virtual machine takes milliseconds per chunk. Without pauses, the
   * thousands of {@code mmap} calls of a start would last until the whole heap is resident.
   */
  private static final int PAUSE_NANOS_PER_CALL_NANO = 3;

  record AddressRange(long address, long byteCount) {}

  private HeapPopulator() {}

  /** Returns whether a system with these values of {@code os.name} and {@code os.version} can. */
  static boolean isSupported(String osName, String osVersion) {
    Matcher version = KERNEL_VERSION.matcher(osVersion);
    if (!osName.equals("Linux") || !version.lookingAt()) {
      return false;
    }
    int[] numbers = {Integer.parseInt(version.group(1)), Integer.parseInt(version.group(2))};
    return Arrays.compare(numbers, MIN_LINUX_VERSION) >= 0;
  }

  /** Starts the thread. Call it before the process allocates large native buffers. */
  static void startIfEnabled() {
    if (!Boolean.getBoolean(ENABLED_PROPERTY)) {
      return;
    }
    List<AddressRange> chunks;
    try {
      List<String> mappings = Files.readAllLines(Path.of("/proc/self/maps"));
      chunks = splitHeap(mappings, Runtime.getRuntime().totalMemory());
    } catch (IOException e) {
      logFailure(e.toString());
      return;
    }
    Thread.ofPlatform().name("populate-heap").daemon().start(() -> populateChunks(chunks));
  }

  /** Returns the heap's chunks from the highest address down, in which order G1 allocates eden. */
  static List<AddressRange> splitHeap(List<String> mappings, long heapBytes) {
    var chunks = new ArrayList<AddressRange>();
    for (String line : mappings) {
      Matcher mapping = ANONYMOUS_MAPPING.matcher(line);
      if (mapping.matches()) {
        long start = Long.parseUnsignedLong(mapping.group(1), 16);
        long end = Long.parseUnsignedLong(mapping.group(2), 16);
        if (end - start >= heapBytes / MIN_MAPPING_DIVISOR) {
          for (long address = start; address < end; address += CHUNK_BYTES) {
            chunks.add(new AddressRange(address, Math.min(CHUNK_BYTES, end - address)));
          }
        }
      }
    }
    return chunks.reversed();
  }

  private static void populateChunks(List<AddressRange> chunks) {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(
                ValueLayout.JAVA_INT,
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_INT));
    for (AddressRange chunk : chunks) {
      long startNanos = System.nanoTime();
      int result;
      try {
        result = (int) madvise.invokeExact(chunk.address(), chunk.byteCount(), MADV_POPULATE_WRITE);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call madvise", e);
      }
      if (result != 0) {
        logFailure("madvise failed for " + chunk);
        return;
      }
      LockSupport.parkNanos(PAUSE_NANOS_PER_CALL_NANO * (System.nanoTime() - startNanos));
    }
  }

  private static void logFailure(String cause) {
    LoggerFactory.getLogger(HeapPopulator.class)
        .warn("the heap takes its page faults under load; add -XX:+AlwaysPreTouch: {}", cause);
  }
}
