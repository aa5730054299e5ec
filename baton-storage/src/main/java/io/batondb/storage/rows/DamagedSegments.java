package io.batondb.storage.rows;

import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments that have lost rows, each recorded in a marker file. Thread-safe. */
final class DamagedSegments {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamagedSegments.class);
  private static final String MARKER_PREFIX = "damaged-segment-";

  /**
   * Format version 2 started with this the marker of a segment that may still have rows which
   * {@code removeKeys} removed.
   */
  private static final String FAILED_REMOVAL = "failed removal: ";

  private final Path directory;
  private final Set<Long> segmentIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> failedRemovalIds = ConcurrentHashMap.newKeySet();

  DamagedSegments(Path directory) {
    this.directory = directory;
  }

  /** Loads the markers of {@code existingIds}, and deletes all others. */
  void loadMarkers(Collection<Long> existingIds) throws IOException {
    existingIds.stream().filter(id -> Files.exists(getMarker(id))).forEach(segmentIds::add);
    for (long segmentId : segmentIds) {
      if (Files.readString(getMarker(segmentId), StandardCharsets.ISO_8859_1)
          .startsWith(FAILED_REMOVAL)) {
        failedRemovalIds.add(segmentId);
      }
    }
    try (DirectoryStream<Path> markers = Files.newDirectoryStream(directory, MARKER_PREFIX + "*")) {
      for (Path marker : markers) {
        if (segmentIds.stream().map(this::getMarker).noneMatch(marker::equals)) {
          Files.delete(marker);
        }
      }
    }
  }

  boolean isEmpty() {
    return segmentIds.isEmpty();
  }

  boolean contains(long segmentId) {
    return !isEmpty() && segmentIds.contains(segmentId);
  }

  /** Returns once the marker is durable. */
  synchronized void addSegment(long segmentId, Exception cause) throws IOException {
    if (segmentIds.add(segmentId)) {
      writeMarker(segmentId, String.valueOf(cause.getMessage()));
    }
  }

  /** Returns whether even the readable rows of the segment may be wrong. */
  boolean hasFailedRemoval(long segmentId) {
    return failedRemovalIds.contains(segmentId);
  }

  private void writeMarker(long segmentId, String cause) throws IOException {
    LOGGER.error("segmentId={} is damaged: {}", segmentId, cause);
    FileTrees.syncPath(Files.writeString(getMarker(segmentId), cause));
    FileTrees.syncPath(directory);
  }

  synchronized void removeSegment(long segmentId) throws IOException {
    failedRemovalIds.remove(segmentId);
    if (segmentIds.remove(segmentId)) {
      Files.deleteIfExists(getMarker(segmentId));
    }
  }

  private Path getMarker(long segmentId) {
    return directory.resolve(MARKER_PREFIX + segmentId);
  }
}
