package io.batondb.verification.history;

import io.batondb.protocol.message.Consistency;
import io.batondb.verification.history.Violation.Rule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Checks every value that a read returned, or that a cluster ended with, one key at a time. */
final class ContentChecker {
  private final List<Write> writes = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();

  private ContentChecker() {}

  /**
   * Returns at most one violation per key. A read that {@code isUnranked} selects counts as stale.
   */
  static List<Violation> findViolations(
      List<Write> writes,
      Collection<Read> reads,
      Map<String, Map<String, String>> finalContents,
      Predicate<Read> isUnranked) {
    var checkers = new LinkedHashMap<String, ContentChecker>();
    Function<String, ContentChecker> getChecker =
        key -> checkers.computeIfAbsent(key, _ -> new ContentChecker());
    writes.forEach(write -> getChecker.apply(write.getKey()).writes.add(write));
    reads.forEach(read -> getChecker.apply(read.key()).reads.add(read));
    finalContents
        .values()
        .forEach(values ->
            values.keySet().forEach(key -> checkers.putIfAbsent(key, new ContentChecker())));
    var violations = new ArrayList<Violation>();
    checkers.forEach((key, checker) -> {
      List<Read> finalReads =
          finalContents.entrySet().stream()
              .map(contents ->
                  Read.createFinal(contents.getKey(), key, contents.getValue().get(key)))
              .toList();
      checker.findViolation(finalReads, isUnranked).ifPresent(violations::add);
    });
    return violations;
  }

  private Optional<Violation> findViolation(List<Read> finalReads, Predicate<Read> isUnranked) {
    for (Read finalRead : finalReads) {
      if (!Objects.equals(finalRead.value(), finalReads.getFirst().value())) {
        return Optional.of(
            new Violation(
                Rule.FINAL_CONTENTS, finalRead + " differ from " + finalReads.getFirst()));
      }
    }
    reads.addAll(finalReads);
    var effects = new LinkedHashMap<String, Effect>();
    writes.forEach(write -> effects.put(write.getValue(), new Effect(write)));
    var absentReads = new ArrayList<Read>();
    for (Read read : reads) {
      boolean strong = read.consistency() == Consistency.STRONG && !isUnranked.test(read);
      if (read.value() == null) {
        if (strong) {
          absentReads.add(read);
        }
        continue;
      }
      Effect effect = effects.get(read.value());
      if (effect == null
          || effect.write.isDelete()
          || effect.write.getInvokedAt() > read.returnedAt()) {
        return Optional.of(
            new Violation(Rule.UNWRITTEN_VALUE, read + " precedes any put of that value"));
      }
      if (effect.write.getOutcome() == Write.Outcome.REFUSED) {
        return Optional.of(
            new Violation(Rule.REFUSED_WRITE_VISIBLE, read + " shows " + effect.write));
      }
      if (strong) {
        effect.addRead(read);
      }
    }
    List<Effect> possibleEffects =
        effects.values().stream()
            .filter(effect -> effect.write.getOutcome() != Write.Outcome.REFUSED)
            .toList();
    return findReordering(possibleEffects)
        .or(() -> new RegisterChecker(possibleEffects, absentReads).findViolation());
  }

  /** Checks each writer's order without versions. {@code effects} are in each writer's order. */
  private static Optional<Violation> findReordering(List<Effect> effects) {
    Effect firstVisibleSuccessor = null;
    for (Effect effect : effects.reversed()) {
      // A write of unknown outcome may still be in flight when its writer continues.
      if (effect.write.getOutcome() != Write.Outcome.ACKNOWLEDGED) {
        continue;
      }
      if (firstVisibleSuccessor != null
          && !firstVisibleSuccessor.write.getWriter().equals(effect.write.getWriter())) {
        firstVisibleSuccessor = null;
      }
      if (firstVisibleSuccessor != null && firstVisibleSuccessor.visibleAt < effect.latestAt) {
        return Optional.of(
            new Violation(
                Rule.PRODUCER_ORDER,
                effect + " follows its writer's later " + firstVisibleSuccessor.write));
      }
      if (firstVisibleSuccessor == null || effect.visibleAt < firstVisibleSuccessor.visibleAt) {
        firstVisibleSuccessor = effect;
      }
    }
    return Optional.empty();
  }
}
