package io.batondb.cli.admin;

import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Describes successive statuses of one switchover, and extrapolates when its lag reaches zero. */
final class SwitchoverProgress {
  private static final int MAX_SAMPLE_COUNT = 10;

  private record Sample(long elapsedMillis, long lagBytes) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  String describeStatus(PairStatus status, long elapsedMillis) {
    var line = new StringBuilder();
    boolean paused =
        status.clusters().values().stream().noneMatch(cluster -> cluster.role() == Role.ACTIVE);
    line.append(
        status.fenced()
            ? "draining, writes refused"
            : paused ? "fencing, writes refused" : "catching up, writes flowing");
    line.append(": lag ").append(StatusText.formatLag(status));
    estimateRemainingSeconds(status.lagBytes(), elapsedMillis)
        .ifPresent(seconds -> line.append(", ETA ").append(seconds).append('s'));
    status.switchoverBlockers().forEach(blocker -> line.append("; ").append(blocker));
    return line.toString();
  }

  /** Returns nothing unless the lag has fallen over the recent samples. */
  OptionalLong estimateRemainingSeconds(@Nullable Long lagBytes, long elapsedMillis) {
    if (lagBytes == null) {
      samples.clear();
      return OptionalLong.empty();
    }
    samples.addLast(new Sample(elapsedMillis, lagBytes));
    Sample oldest = samples.size() > MAX_SAMPLE_COUNT ? samples.removeFirst() : samples.getFirst();
    if (oldest.lagBytes <= lagBytes) {
      return OptionalLong.empty();
    }
    double elapsedSeconds = (elapsedMillis - oldest.elapsedMillis) / 1000.0;
    return OptionalLong.of(
        (long) Math.ceil(lagBytes * elapsedSeconds / (oldest.lagBytes - lagBytes)));
  }
}
