package io.batondb.core.partition.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.message.StandbyWait;
import io.batondb.core.node.ServerFixture;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.replication.RestartState.Phase;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RestartStateTest {
  private static final int SEED_COUNT = 500;
  private static final int EVENT_COUNT = 60;

  private final ShardContext context = new ServerFixture().shardContext;

  /** The history from which the test derives what a replica must wait for. */
  private static final class Model {
    /** The positions that were recorded since the last suspicion, also in earlier runs. */
    final List<Long> positions = new ArrayList<>();

    /** Whether each report of this run since the wait has begun came from a discarded cluster. */
    final List<Boolean> reports = new ArrayList<>();

    boolean suspected;

    boolean isWaitPending() {
      return suspected && positions.stream().distinct().count() < 2;
    }

    Phase getPhaseOfPendingWait() {
      if (reports.isEmpty()) {
        return Phase.UNCONFIRMED;
      }
      return reports.getFirst() ? Phase.WITNESS_DISCARDED : Phase.CONFIRMED;
    }
  }

  @Test
  void waitLastsThroughRestartsUntilTheStreamContinuesAndOnlyALaterReportConfirmsIt() {
    var reachedPhases = EnumSet.noneOf(Phase.class);
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      runSeed(seed, reachedPhases);
    }
    assertThat(reachedPhases).containsExactly(Phase.values());
  }

  private void runSeed(long seed, EnumSet<Phase> reachedPhases) {
    var random = new SplittableRandom(seed);
    var model = new Model();
    var state = new RestartState(context, 0);
    long epoch = 1;
    long position = 0;
    for (int step = 0; step < EVENT_COUNT; step++) {
      switch (random.nextInt(5)) {
        case 0 -> {
          StandbyWait stored = state.getWait();
          state = new RestartState(context, 0);
          state.recordStart(stored, epoch);
          model.reports.clear();
          assertThat(state.needsNewEpoch()).isTrue();
        }
        case 1 -> {
          assertThat(state.recordSuspicion(epoch)).isEqualTo(!model.isWaitPending());
          if (!model.isWaitPending()) {
            model.reports.clear();
          }
          model.suspected = true;
          model.positions.clear();
        }
        case 2 -> {
          model.reports.add(random.nextBoolean());
          state.recordReport(model.reports.getLast(), /* wasAhead= */ false);
          assertThat(state.needsNewEpoch()).isFalse();
        }
        case 3 -> {
          position += random.nextInt(2);
          model.positions.add(position);
          state.recordHead(/* epoch= */ 1, position);
        }
        default -> epoch++;
      }
      reachedPhases.add(state.getPhase());
      String context = "seed=%d, step=%d".formatted(seed, step);
      if (model.isWaitPending()) {
        assertThat(state.getPhase()).as(context).isEqualTo(model.getPhaseOfPendingWait());
        assertThat(state.getWait().isPendingAt(1, position)).as(context).isTrue();
      } else {
        assertThat(state.getPhase()).as(context).isIn(Phase.STARTED, Phase.RUNNING);
        assertThat(state.getWait()).as(context).isEqualTo(StandbyWait.NONE);
      }
      assertThat(state.needsLossReport(/* streamEpoch= */ 1))
          .as(context)
          .isEqualTo(state.getPhase() == Phase.WITNESS_DISCARDED);
    }
  }

  @Test
  void startThatAWitnessHasOutlivedNeedsNoNewEpoch() {
    var state = new RestartState(context, 0);

    state.recordStart(StandbyWait.NONE, context.getView().getRoles().epoch() - 1);

    assertThat(state.needsNewEpoch()).isFalse();
  }

  @Test
  void startAfterAnotherEventIsRejected() {
    var state = new RestartState(context, 0);
    state.recordReport(/* discarded= */ false, /* wasAhead= */ false);

    assertThatThrownBy(() -> state.recordStart(StandbyWait.NONE, 1))
        .hasMessageContaining("phase=RUNNING");
  }
}
