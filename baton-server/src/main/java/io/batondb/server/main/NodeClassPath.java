package io.batondb.server.main;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the absolute class path of a child process from that of this JVM. */
public final class NodeClassPath {
  /** A resource of every module that depends on this one. */
  private static final String TOOL_MARKER = "META-INF/batondb-tool";

  private NodeClassPath() {}

  /** Returns the class path of a server or a role store member. */
  public static String formatWithoutTools() {
    return formatEntries(entry -> !isTool(entry));
  }

  public static String formatWithTools() {
    return formatEntries(_ -> true);
  }

  private static String formatEntries(Predicate<Path> filter) {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath())
        .filter(filter)
        .map(Path::toString)
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static boolean isTool(Path entry) {
    try (var loader = new URLClassLoader(new URL[] {entry.toUri().toURL()}, null)) {
      return loader.findResource(TOOL_MARKER) != null;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
