package io.batondb.storage.rows;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * All access to run files and the manifest, so that tests can inject faults. Thread-safe. Creating,
 * renaming and deleting a file are atomic, and durable after {@link #sync}.
 */
interface RunDirectory extends Closeable {
  /** An open file. Any number of threads may read it. */
  interface OpenFile extends Closeable {
    long getSize() throws IOException;

    /** Fills {@code target} from {@code offset}, stopping early only at the end of the file. */
    void read(ByteBuffer target, long offset) throws IOException;

    /** Like {@link #read}, but it may leave the page cache as it is. */
    default void readUncached(ByteBuffer target, long offset) throws IOException {
      read(target, offset);
    }

    /** Returns true only if the page cache has all {@code length} bytes at {@code offset}. */
    default boolean isCached(long offset, long length) {
      return false;
    }

    /** May start to read {@code length} bytes at {@code offset} into memory. It does not wait. */
    default void prefetch(long offset, int length) {}

    /** Writes a part of {@code source} at {@code offset}, and returns its length. */
    int write(ByteBuffer source, long offset) throws IOException;

    /** Like {@link #write}, but it may leave the page cache as it is. */
    default int writeUncached(ByteBuffer source, long offset) throws IOException {
      return write(source, offset);
    }

    void sync() throws IOException;
  }

  /** Creates or truncates {@code name}, for writing and reading. */
  OpenFile createFile(String name) throws IOException;

  /** Opens {@code name} for reading, or throws {@link java.nio.file.NoSuchFileException}. */
  OpenFile openFile(String name) throws IOException;

  /** Like {@link #openFile}, for writing too. */
  OpenFile openFileForWriting(String name) throws IOException;

  List<String> listFiles() throws IOException;

  void renameFile(String sourceName, String targetName) throws IOException;

  /** Does nothing if {@code name} does not exist. */
  void deleteFile(String name) throws IOException;

  void sync() throws IOException;

  long getUsableBytes();
}
