package io.batondb.storage.rows;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** What Linux has counted for some threads of this process. */
record ProcessCounters(long cpuNanos, long readCallCount, long diskReadBytes, long writtenBytes) {
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final MethodHandle OPEN = findFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle FDATASYNC = findFunction("fdatasync", JAVA_INT);
  private static final MethodHandle FADVISE =
      findFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle CLOSE = findFunction("close", JAVA_INT);

  /** Sums the threads whose name matches {@code namePattern}. */
  static ProcessCounters readThreads(String namePattern) throws IOException {
    long[] sums = new long[4];
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          if (Files.readString(thread.resolve("comm")).strip().matches(namePattern)) {
            sums[0] +=
                Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
            List<String> lines = Files.readAllLines(thread.resolve("io"));
            sums[1] += findCounter(lines, "syscr: ");
            sums[2] += findCounter(lines, "read_bytes: ");
            sums[3] += findCounter(lines, "wchar: ");
          }
        } catch (NoSuchFileException _) {
          // The thread has ended.
        }
      }
    }
    return new ProcessCounters(sums[0], sums[1], sums[2], sums[3]);
  }

  private static long findCounter(List<String> lines, String label) {
    return lines.stream()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> Long.parseLong(line.substring(label.length())))
        .sum();
  }

  ProcessCounters subtract(ProcessCounters other) {
    return new ProcessCounters(
        cpuNanos - other.cpuNanos,
        readCallCount - other.readCallCount,
        diskReadBytes - other.diskReadBytes,
        writtenBytes - other.writtenBytes);
  }

  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  /** Removes the files of {@code directory} from the page cache. */
  static void evictFiles(Path directory) throws IOException {
    for (File file : directory.toFile().listFiles(file -> !file.getName().endsWith(".lock"))) {
      try (Arena arena = Arena.ofConfined()) {
        int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.getPath()), 0);
        if (descriptor >= 0) {
          FDATASYNC.invoke(descriptor);
          FADVISE.invoke(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
          CLOSE.invoke(descriptor);
        }
      } catch (Throwable failure) {
        throw new IOException("cannot evict file=" + file, failure);
      }
    }
  }
}
