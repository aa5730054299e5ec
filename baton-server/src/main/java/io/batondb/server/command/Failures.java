package io.batondb.server.command;

import io.batondb.protocol.BatonException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Turns exceptions into messages for an operator. */
public final class Failures {
  private Failures() {}

  /**
   * Returns one line, except for a {@link StartException}. The class name is included only if the
   * exception is unexpected.
   */
  public static String describe(Throwable failure) {
    if (failure instanceof StartException) {
      return String.valueOf(failure.getMessage());
    }
    Throwable cause = failure.getCause();
    String text =
        switch (failure) {
          case CompletionException _, ExecutionException _, UncheckedIOException _
              when cause != null ->
              describe(cause);
          case InterruptedException _ -> "interrupted";
          case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
          case AccessDeniedException denied -> denied.getFile() + ": permission denied";
          case FileAlreadyExistsException existing -> existing.getFile() + ": file exists";
          case BatonException _, IOException _ when failure.getMessage() != null ->
              failure.getMessage();
          default -> failure.toString();
        };
    return String.valueOf(text).replaceAll("\\s*\\R\\s*", " ");
  }
}
