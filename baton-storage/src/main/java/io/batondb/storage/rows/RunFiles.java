package io.batondb.storage.rows;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The open run files of a directory. Thread-safe, and its methods block. */
final class RunFiles implements Closeable {
  private static final Pattern NAME_SYNTAX = Pattern.compile("(\\d{1,18})\\.run");

  private final RunDirectory directory;
  private final Map<Long, RunFile> filesByNumber = new ConcurrentHashMap<>();
  private final AtomicLong lastNumber = new AtomicLong();
  private volatile List<InterruptedImport> interruptedImports = List.of();

  RunFiles(RunDirectory directory) {
    this.directory = directory;
  }

  static String formatName(long number) {
    return number + ".run";
  }

  static boolean isRunFile(String name) {
    return NAME_SYNTAX.matcher(name).matches();
  }

  RunDirectory getDirectory() {
    return directory;
  }

  Collection<RunFile> listOpenFiles() {
    return filesByNumber.values();
  }

  /** Returns a new reference to a file that the manifest lists, even if it is missing. */
  RunFile openFile(long number) throws IOException {
    RunFile file = filesByNumber.get(number);
    if (file != null) {
      file.retain();
      return file;
    }
    try {
      file = new RunFile(number, directory.openFile(formatName(number)));
      file.sizeBytes = file.getContents().getSize();
    } catch (NoSuchFileException _) {
      file = new RunFile(number, null);
    }
    filesByNumber.put(number, file);
    skipNumbers(number);
    return file;
  }

  /** Returns the first reference to a file, for writing too, or null if it is missing or open. */
  @Nullable RunFile tryOpenUnlistedFile(long number) throws IOException {
    if (filesByNumber.containsKey(number)) {
      return null;
    }
    RunFile file;
    try {
      file = new RunFile(number, directory.openFileForWriting(formatName(number)));
    } catch (NoSuchFileException _) {
      return null;
    }
    filesByNumber.put(number, file);
    file.sizeBytes = file.getContents().getSize();
    return file;
  }

  /** Makes all later numbers higher than {@code usedNumber}. */
  void skipNumbers(long usedNumber) {
    lastNumber.accumulateAndGet(usedNumber, Math::max);
  }

  long takeNumber() {
    return lastNumber.incrementAndGet();
  }

  /** Returns what {@link #deleteUnopenedFiles} has kept, once. */
  List<InterruptedImport> takeInterruptedImports() {
    List<InterruptedImport> imports = interruptedImports;
    interruptedImports = List.of();
    return imports;
  }

  /**
   * Deletes the run files that are not open: those that a crash has left behind. It keeps those of
   * imports, unless the disk has at most {@code diskReserveBytes} left.
   */
  void deleteUnopenedFiles(long diskReserveBytes) throws IOException {
    interruptedImports =
        InterruptedImport.openImports(this, directory.getUsableBytes() > diskReserveBytes);
    for (String name : directory.listFiles()) {
      Matcher matcher = NAME_SYNTAX.matcher(name);
      if (matcher.matches() && !filesByNumber.containsKey(Long.parseLong(matcher.group(1)))) {
        directory.deleteFile(name);
      }
    }
  }

  /** Returns the first reference to a new file. */
  RunFile createFile() throws IOException {
    long number = takeNumber();
    var file = new RunFile(number, directory.createFile(formatName(number)));
    filesByNumber.put(number, file);
    return file;
  }

  /** Deletes {@code file} if this is its last reference. */
  void releaseFile(RunFile file) throws IOException {
    if (file.release()) {
      filesByNumber.remove(file.getNumber());
      file.close();
      directory.deleteFile(file.getName());
    }
  }

  /** Closes all files and the directory, and deletes nothing. */
  @Override
  public void close() throws IOException {
    try (directory) {
      for (RunFile file : filesByNumber.values()) {
        file.close();
      }
    }
  }
}
