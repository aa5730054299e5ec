package io.batondb.core.control.transition;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.SwitchoverMessage.PauseEvent;
import io.batondb.core.message.SwitchoverMessage.PauseLog;
import io.batondb.core.message.SwitchoverMessage.PauseStep;
import io.batondb.protocol.cluster.PausePhases;
import io.batondb.protocol.cluster.PausePhases.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

class PauseTimelineTest {
  private static final PauseLog SOURCE =
      createLog(
          "east-1",
          new PauseEvent(PauseStep.REFUSING, 0, null),
          new PauseEvent(PauseStep.FENCED, 5, 0),
          new PauseEvent(PauseStep.FENCED, 10, 1));

  @Test
  void repetitionByALaterLeaderDoesNotLengthenAPhase() {
    PauseLog target =
        createLog(
            "west-1",
            new PauseEvent(PauseStep.DRAINED, 50, 0),
            new PauseEvent(PauseStep.PROMOTED, 120, null),
            new PauseEvent(PauseStep.ACTIVATED, 140, 0));
    PauseLog successor =
        createLog(
            "west-2",
            new PauseEvent(PauseStep.DRAINED, 110, 0),
            new PauseEvent(PauseStep.PROMOTED, 125, null),
            new PauseEvent(PauseStep.ACTIVATED, 900, 0));

    var timeline = new PauseTimeline(List.of(SOURCE, successor, target));

    assertThat(timeline.countActivations()).isEqualTo(1);
    assertThat(timeline.findPhases())
        .isEqualTo(
            new PausePhases(
                new Phase(10, 1, "east-1"),
                new Phase(40, 0, "west-1"),
                new Phase(70, null, "west-1"),
                new Phase(20, 0, "west-1")));
  }

  @Test
  void missingStepGivesNoPhases() {
    assertThat(new PauseTimeline(List.of(SOURCE)).findPhases()).isNull();
  }

  private static PauseLog createLog(String server, PauseEvent... events) {
    return new PauseLog(0, server, 1, 1000, List.of(events));
  }
}
