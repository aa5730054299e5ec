package io.batondb.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The base of decorators: it passes every call to another directory. */
abstract class ForwardingLogDirectory implements LogDirectory {
  private final LogDirectory directory;

  ForwardingLogDirectory(LogDirectory directory) {
    this.directory = directory;
  }

  @Override
  public String getPath(String name) {
    return directory.getPath(name);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return directory.listFiles();
  }

  @Override
  public LogFile openForReading(String name) throws IOException {
    return directory.openForReading(name);
  }

  @Override
  public LogFile openForWriting(String name) throws IOException {
    return directory.openForWriting(name);
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    directory.rename(sourceName, targetName);
  }

  @Override
  public void delete(String name) throws IOException {
    directory.delete(name);
  }

  @Override
  public void sync() throws IOException {
    directory.sync();
  }

  @Override
  public byte[] readFileIdentity(String name) throws IOException {
    return directory.readFileIdentity(name);
  }

  @Override
  public long readModifiedMillis(String name) throws IOException {
    return directory.readModifiedMillis(name);
  }

  @Override
  public long getUsableBytes() throws IOException {
    return directory.getUsableBytes();
  }

  @Override
  public void close() throws IOException {
    directory.close();
  }

  /** Passes every call to another file. */
  abstract static class ForwardingFile implements LogFile {
    private final LogFile file;

    ForwardingFile(LogFile file) {
      this.file = file;
    }

    @Override
    public String getPath() {
      return file.getPath();
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void read(ByteBuffer target, long offset) throws IOException {
      file.read(target, offset);
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      file.write(source, offset);
    }

    @Override
    public void truncate(long size) throws IOException {
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
