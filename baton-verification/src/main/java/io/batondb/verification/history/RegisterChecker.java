package io.batondb.verification.history;

import io.batondb.verification.history.Violation.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that one key behaves as a linearizable register that keeps the write of the highest rank.
 *
 * <p>Versions and positions give the order of the writes, so no search is needed. The
 * <em>floor</em> at a time is the highest rank that had been acknowledged or read by then, and
 * nothing that begins later may rank below it. A write without a version gets the lowest rank that
 * the floor allows. A read of an absent row is attributed to the lowest delete that can explain it.
 * Both choices are lower bounds, so a correct history is never rejected.
 */
final class RegisterChecker {
  /** The highest rank visible at some time, and the effect that shows it. */
  private record Floor(Rank rank, @Nullable Effect effect) {}

  /** A time at which the floor may rise: an effect becomes visible, or a read finds no row. */
  private record Completion(long time, @Nullable Effect effect, @Nullable Read absentRead) {}

  private static final Floor INITIAL_FLOOR = new Floor(Rank.INITIAL, null);

  private final List<Effect> effects;
  private final List<Effect> unrankedEffects;
  private final List<Effect> deletes;
  private final List<Completion> completions = new ArrayList<>();
  private final NavigableMap<Long, Floor> floors = new TreeMap<>();

  RegisterChecker(List<Effect> possibleEffects, List<Read> absentReads) {
    deletes =
        possibleEffects.stream()
            .filter(effect -> effect.write.isDelete())
            .sorted(Comparator.comparingLong(effect -> effect.write.getInvokedAt()))
            .toList();
    effects =
        possibleEffects.stream()
            .filter(effect -> effect.visibleAt != Write.NEVER)
            .sorted(Comparator.comparingLong(effect -> effect.visibleAt))
            .toList();
    unrankedEffects = effects.stream().filter(effect -> !effect.ranked).toList();
    effects.forEach(effect -> completions.add(new Completion(effect.visibleAt, effect, null)));
    absentReads.forEach(read -> completions.add(new Completion(read.returnedAt(), null, read)));
    completions.sort(Comparator.comparingLong(Completion::time));
  }

  Optional<Violation> findViolation() {
    Optional<Violation> violation = findUnrankedCycle();
    boolean ranksChanged = true;
    while (violation.isEmpty() && ranksChanged) {
      violation = computeFloors().or(this::findEffectBelowFloor);
      ranksChanged = raiseUnrankedEffects();
    }
    return violation;
  }

  /** Finds two writes without versions of which each must rank below the other. */
  private Optional<Violation> findUnrankedCycle() {
    var latestEffects = new TreeMap<Long, Effect>();
    for (Effect effect : unrankedEffects) {
      Map.Entry<Long, Effect> predecessor = latestEffects.lowerEntry(effect.latestAt);
      if (predecessor != null && effect.visibleAt < predecessor.getValue().latestAt) {
        return createViolation(predecessor.getValue(), effect);
      }
      if (latestEffects.isEmpty()
          || latestEffects.lastEntry().getValue().latestAt < effect.latestAt) {
        latestEffects.put(effect.visibleAt, effect);
      }
    }
    return Optional.empty();
  }

  private Optional<Violation> computeFloors() {
    floors.clear();
    var candidates = new DeleteCandidates();
    for (Completion completion : completions) {
      Floor floor;
      if (completion.effect() != null) {
        floor = new Floor(completion.effect().rank, completion.effect());
      } else {
        Read read = Objects.requireNonNull(completion.absentRead());
        floor = candidates.explainAbsence(read);
        if (floor == null) {
          return createViolation(
              read,
              read
                  + " follows "
                  + getFloor(read.invokedAt()).effect()
                  + ", and no later delete explains it");
        }
      }
      if (floor.rank().compareTo(getFloor(Write.NEVER).rank()) > 0) {
        floors.put(completion.time(), floor);
      }
    }
    return Optional.empty();
  }

  private Floor getFloor(long time) {
    Map.Entry<Long, Floor> entry = floors.lowerEntry(time);
    return entry == null ? INITIAL_FLOOR : entry.getValue();
  }

  private Optional<Violation> findEffectBelowFloor() {
    for (Effect effect : effects) {
      Floor floor = getFloor(effect.latestAt);
      if (effect.ranked && effect.rank.isBelow(floor.rank())) {
        return createViolation(effect, floor.effect());
      }
    }
    return Optional.empty();
  }

  private boolean raiseUnrankedEffects() {
    boolean changed = false;
    for (Effect effect : unrankedEffects) {
      Rank lowerBound = getFloor(effect.latestAt).rank().getSuccessor();
      if (lowerBound.compareTo(effect.rank) > 0) {
        effect.rank = lowerBound;
        changed = true;
      }
    }
    return changed;
  }

  private static Optional<Violation> createViolation(Effect effect, @Nullable Effect newerEffect) {
    return createViolation(effect.lastRead, effect + " follows the newer " + newerEffect);
  }

  private static Optional<Violation> createViolation(@Nullable Read read, String message) {
    Rule rule =
        read != null && read.finalCluster() != null ? Rule.FINAL_CONTENTS : Rule.LINEARIZABILITY;
    return Optional.of(new Violation(rule, message));
  }

  /**
   * The deletes that can explain the reads of an absent row, which arrive in order of return time.
   */
  private final class DeleteCandidates {
    private final NavigableMap<Rank, Effect> rankedDeletes = new TreeMap<>();
    private int nextDeleteIndex;

    /**
     * The deletes of unknown outcome that no read has needed yet. Each takes effect at most once.
     */
    private int unusedDeleteCount;

    /**
     * The latest time at which a delete without a version, and not unused, can have taken effect.
     */
    private long lastUnrankedDeleteAt = Long.MIN_VALUE;

    /**
     * Returns a lower bound of the rank that {@code read} saw, or null if no delete explains it.
     */
    @Nullable Floor explainAbsence(Read read) {
      addDeletesInvokedBefore(read.returnedAt());
      Floor floor = getFloor(read.invokedAt());
      Effect floorEffect = floor.effect();
      if (floorEffect == null || lastUnrankedDeleteAt > floorEffect.latestAt) {
        return floor;
      }
      Floor lowestDelete = findLowestDelete(floor.rank());
      if (unusedDeleteCount == 0) {
        return lowestDelete;
      }
      if (lowestDelete == null) {
        unusedDeleteCount--;
        lastUnrankedDeleteAt = Math.max(lastUnrankedDeleteAt, read.returnedAt());
      }
      return floor;
    }

    private void addDeletesInvokedBefore(long time) {
      while (nextDeleteIndex < deletes.size()
          && deletes.get(nextDeleteIndex).write.getInvokedAt() < time) {
        Effect delete = deletes.get(nextDeleteIndex++);
        if (delete.ranked) {
          rankedDeletes.put(delete.rank, delete);
        } else if (delete.visibleAt == Write.NEVER) {
          unusedDeleteCount++;
        } else {
          lastUnrankedDeleteAt = Math.max(lastUnrankedDeleteAt, delete.visibleAt);
        }
      }
    }

    private @Nullable Floor findLowestDelete(Rank floor) {
      for (Effect delete : rankedDeletes.tailMap(Rank.forVersion(floor.version())).values()) {
        if (!delete.rank.isBelow(floor)) {
          Rank next = rankedDeletes.higherKey(delete.rank);
          boolean tied = next != null && next.version() == delete.rank.version();
          return new Floor(tied ? Rank.forVersion(next.version()) : delete.rank, delete);
        }
      }
      return null;
    }
  }
}
