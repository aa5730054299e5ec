package io.batondb.core.message;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest runs on one disk. The sequence of a restored disk soon passes what a witness
 * remembers, but its history still shows where the observed run has ended.
 *
 * @param runs oldest first, and ending with the current one
 */
public record DiskHistory(long diskId, List<DiskRun> runs) {
  public static final int MAX_RUN_COUNT = 8;

  @JsonIgnore
  public DiskRun getCurrentRun() {
    return runs.getLast();
  }

  /** Returns a copy that ends with {@code run}, in place of an earlier attempt to start it. */
  public DiskHistory withRun(DiskRun run) {
    var next = new ArrayList<>(runs);
    next.removeIf(other -> other.id() == run.id());
    next.add(run);
    return new DiskHistory(
        diskId, List.copyOf(next.subList(Math.max(0, next.size() - MAX_RUN_COUNT), next.size())));
  }

  /** Returns the observation of the current run at {@code durableSequence}. */
  public DiskObservation createObservation(long durableSequence) {
    DiskRun run = getCurrentRun();
    return new DiskObservation(diskId, run.id(), run.startCount(), durableSequence);
  }

  /** Returns whether this disk lacks something that it had when {@code observation} was made. */
  public boolean isBehind(DiskObservation observation) {
    if (observation.diskId() != diskId) {
      return false;
    }
    for (int index = 0; index < runs.size(); index++) {
      if (runs.get(index).id() == observation.runId()) {
        return index + 1 < runs.size()
            && runs.get(index + 1).startSequence() < observation.durableSequence();
      }
    }
    if (observation.runId() == 0) {
      // A release without runs may have used the disk at any time before the current run.
      return getCurrentRun().startSequence() < observation.durableSequence();
    }
    DiskRun oldest = runs.getFirst();
    boolean precedesHistory =
        runs.size() == MAX_RUN_COUNT && observation.startCount() < oldest.startCount();
    // Any other unknown run took place on another copy of the disk.
    return !precedesHistory || oldest.startSequence() < observation.durableSequence();
  }

  /** Explains an {@code observation} for which {@link #isBehind} holds. */
  public String describeLoss(DiskObservation observation) {
    return "the disk is an old copy: it lacks writes of the run with startCount=%d, which reached sequence=%d"
        .formatted(observation.startCount(), observation.durableSequence());
  }
}
