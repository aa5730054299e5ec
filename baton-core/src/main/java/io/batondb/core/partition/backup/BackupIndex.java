package io.batondb.core.partition.backup;

import io.batondb.core.message.StreamPoint;
import io.batondb.core.partition.backup.BackupObject.Base;
import io.batondb.core.partition.backup.BackupObject.CutList;
import io.batondb.core.partition.backup.BackupObject.Part;
import io.batondb.core.partition.backup.BackupObject.Segment;
import io.batondb.protocol.message.TimeRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from the names of a partition's objects, which of them lead to which times.
 *
 * <p>Segments are the edges between points of the stream. Two leaders may have written overlapping
 * ones, and some may end in a lost tail. An object has <em>survived</em> if no cut excludes its
 * point, or if a surviving segment continues it. A time is restorable if surviving segments lead
 * from a base copy at or before it to a record after it.
 */
final class BackupIndex {
  /** An object that is further ahead of the agreed time was written under a wrong clock. */
  private static final long MAX_LEAD_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private final List<BackupObject> objects;
  private final Set<BackupObject> objectSet;

  /** The complete and surviving base copies, oldest first. */
  private final List<Base> bases = new ArrayList<>();

  private final Map<StreamPoint, Path> pathsByStart = new HashMap<>();
  private @Nullable Segment lastSurvivor;

  /** The path from a point that reaches the latest time. */
  private record Path(Segment firstSegment, long endTimeMillis) {}

  /** {@code objects} are in {@link BackupObject#ORDER}. */
  BackupIndex(List<BackupObject> objects, List<Cut> cuts, long nowMillis) {
    this.objects = objects;
    objectSet = new HashSet<>(objects);
    // An object that is later than its successors precedes a time repair.
    long timeLimitMillis = nowMillis + MAX_LEAD_MILLIS;
    for (BackupObject object : objects.reversed()) {
      if (object instanceof Segment segment
          && segment.timeMillis() <= timeLimitMillis
          && hasSurvived(segment, cuts)) {
        timeLimitMillis = segment.timeMillis();
        addSegment(segment);
      } else if (object instanceof Base base
          && hasSurvived(base, cuts)
          && findMissingPart(base) == null) {
        bases.addFirst(base);
      }
    }
  }

  private boolean hasSurvived(BackupObject object, List<Cut> cuts) {
    return pathsByStart.containsKey(object.point())
        || cuts.stream().noneMatch(cut -> cut.excludes(object.point()));
  }

  private void addSegment(Segment segment) {
    lastSurvivor = lastSurvivor == null ? segment : lastSurvivor;
    Path rest = pathsByStart.get(segment.point());
    pathsByStart.merge(
        segment.start(),
        new Path(segment, rest == null ? segment.timeMillis() : rest.endTimeMillis()),
        (known, other) -> other.endTimeMillis() > known.endTimeMillis() ? other : known);
  }

  private @Nullable Part findMissingPart(Base base) {
    return IntStream.range(0, base.partCount())
        .mapToObj(base::getPart)
        .filter(part -> !objectSet.contains(part))
        .findFirst()
        .orElse(null);
  }

  List<BackupObject> getObjects() {
    return objects;
  }

  private Stream<Segment> streamSegments() {
    return objects.stream().filter(Segment.class::isInstance).map(Segment.class::cast);
  }

  private @Nullable TimeRange findRange(Base base) {
    Path path = pathsByStart.get(base.point());
    return path == null || path.endTimeMillis() <= base.timeMillis()
        ? null
        : new TimeRange(base.timeMillis(), path.endTimeMillis() - 1);
  }

  /** Returns the restorable times, one range for each base copy. */
  List<TimeRange> listRanges() {
    return bases.stream().map(this::findRange).filter(Objects::nonNull).toList();
  }

  /** Returns the base copy of {@code baseTimeMillis} that leads to {@code timeMillis}, or null. */
  @Nullable Base findBase(long baseTimeMillis, long timeMillis) {
    return bases.stream()
        .filter(base ->
            base.timeMillis() == baseTimeMillis
                && Stream.ofNullable(findRange(base)).anyMatch(range -> range.contains(timeMillis)))
        .findFirst()
        .orElse(null);
  }

  /** Returns the segments from a result of {@link #findBase} to the first record after the time. */
  List<Segment> listSegments(Base base, long timeMillis) {
    var segments = new ArrayList<Segment>();
    do {
      StreamPoint start = segments.isEmpty() ? base.point() : segments.getLast().point();
      segments.add(Objects.requireNonNull(pathsByStart.get(start)).firstSegment());
    } while (segments.getLast().timeMillis() <= timeMillis);
    return segments;
  }

  /**
   * Returns the segments that a leader may continue, the better one first. A cut may exclude the
   * last segment although the stream has kept it.
   */
  List<Segment> listLastSegments() {
    return Stream.concat(
            streamSegments().max(BackupObject.ORDER).stream(), Stream.ofNullable(lastSurvivor))
        .distinct()
        .toList();
  }

  /** Returns the time of the latest base copy from which segments lead to {@code point}, or 0. */
  long findBaseTimeMillis(StreamPoint point) {
    var reached = new HashSet<>(Set.of(point));
    for (BackupObject object : objects.reversed()) {
      if (reached.contains(object.point())) {
        if (object instanceof Segment segment) {
          reached.add(segment.start());
        } else if (object instanceof Base base && findMissingPart(base) == null) {
          return base.timeMillis();
        }
      }
    }
    return 0;
  }

  /** Describes the objects that other objects refer to, and that do not exist. */
  List<String> listMissingObjects(int partition) {
    String directory = BackupObject.getDirectory(partition);
    var defects = new ArrayList<String>();
    var ends = new HashSet<StreamPoint>();
    for (BackupObject object : objects) {
      Part part = object instanceof Base base ? findMissingPart(base) : null;
      if (part != null) {
        defects.add("object=%s%s is missing".formatted(directory, part.getName()));
      }
      ends.add(object.point());
    }
    // The retention deletes what precedes the oldest base copy.
    StreamPoint oldest = bases.isEmpty() ? StreamPoint.ORIGIN : bases.getFirst().point();
    streamSegments()
        .filter(segment ->
            !segment.first()
                && !ends.contains(segment.start())
                && segment.start().isAfter(oldest.epoch(), oldest.position()))
        .forEach(segment ->
            defects.add(
                "the segment before object=%s%s is missing"
                    .formatted(directory, segment.getName())));
    return defects;
  }

  /**
   * Returns the objects that no time from {@code startTimeMillis} on needs, and the parts of
   * abandoned base copies. Manifests come first, so an interrupted deletion leaves no incomplete
   * base copy.
   */
  List<BackupObject> listExpiredObjects(long startTimeMillis) {
    Base kept =
        bases.reversed().stream()
            .filter(base -> base.timeMillis() <= startTimeMillis)
            .findFirst()
            .orElse(null);
    Set<Long> baseIds = listBaseIds();
    return objects.stream()
        .filter(object ->
            (kept != null && isReplacedBy(object, kept))
                || (object instanceof Part part
                    && !baseIds.contains(part.baseId())
                    && !bases.isEmpty()
                    && BackupObject.ORDER.compare(part, bases.getLast()) < 0))
        .sorted(Comparator.comparing(object -> !(object instanceof Base)))
        .toList();
  }

  private Set<Long> listBaseIds() {
    return objects.stream()
        .filter(Base.class::isInstance)
        .map(base -> ((Base) base).id())
        .collect(Collectors.toSet());
  }

  /** Returns the number of parts without a manifest that follow the last base copy. */
  long countUnfinishedParts() {
    Set<Long> baseIds = listBaseIds();
    return objects.stream()
        .filter(object ->
            object instanceof Part part
                && !baseIds.contains(part.baseId())
                && (bases.isEmpty() || BackupObject.ORDER.compare(part, bases.getLast()) > 0))
        .count();
  }

  private static boolean isReplacedBy(BackupObject object, Base base) {
    return switch (object) {
      case Segment _ -> BackupObject.ORDER.compare(object, base) <= 0;
      case Base _, Part _ -> BackupObject.ORDER.compare(object, base) < 0;
      case CutList _ -> object.point().epoch() < base.point().epoch();
    };
  }
}
