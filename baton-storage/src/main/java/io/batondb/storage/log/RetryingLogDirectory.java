package io.batondb.storage.log;

import io.batondb.storage.files.FullDiskRetry;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A directory in which creating, renaming and writing a file wait while the disk is full. */
final class RetryingLogDirectory extends ForwardingLogDirectory {
  private final FullDiskRetry retry;

  RetryingLogDirectory(LogDirectory directory, FullDiskRetry retry) {
    super(directory);
    this.retry = retry;
  }

  @Override
  public LogFile openForWriting(String name) throws IOException {
    return new ForwardingFile(retry.runOperation(getPath(name), () -> super.openForWriting(name))) {
      @Override
      public void write(ByteBuffer source, long offset) throws IOException {
        retry.runOperation(
            getPath(),
            () -> {
              super.write(source.duplicate(), offset);
              return source.position(source.limit());
            });
      }
    };
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    retry.runOperation(
        getPath(targetName),
        () -> {
          super.rename(sourceName, targetName);
          return targetName;
        });
  }
}
