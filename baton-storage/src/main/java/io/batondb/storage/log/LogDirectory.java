package io.batondb.storage.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * All file access of the log, so that tests can inject faults. Thread-safe. Creating, renaming and
 * deleting a file are atomic, and durable after {@link #sync}.
 */
interface LogDirectory extends Closeable {
  /** An open file. Used by one thread at a time. */
  interface LogFile extends Closeable {
    /** Returns the path under which the file was opened, for error messages. */
    String getPath();

    long getSize() throws IOException;

    /** Fills {@code target} from {@code offset}, stopping early only at the end of the file. */
    void read(ByteBuffer target, long offset) throws IOException;

    /**
     * Writes all of {@code source}. Its address, its length and {@code offset} are multiples of
     * {@link Frame#BLOCK_BYTES}.
     */
    void write(ByteBuffer source, long offset) throws IOException;

    void truncate(long size) throws IOException;

    /** Makes the contents and the size durable. Never called again after it has failed. */
    void sync() throws IOException;
  }

  String getPath(String name);

  List<String> listFiles() throws IOException;

  LogFile openForReading(String name) throws IOException;

  /** Opens {@code name}, creating it if it does not exist. */
  LogFile openForWriting(String name) throws IOException;

  void rename(String sourceName, String targetName) throws IOException;

  /** Does nothing if {@code name} does not exist. */
  void delete(String name) throws IOException;

  void sync() throws IOException;

  /**
   * Returns a value that writes to the file {@code name}, renames and reboots keep, and that a copy
   * of the file or of the directory does not have.
   */
  byte[] readFileIdentity(String name) throws IOException;

  /** Returns the wall clock time of the last write to the file {@code name}. */
  long readModifiedMillis(String name) throws IOException;

  long getUsableBytes() throws IOException;
}
