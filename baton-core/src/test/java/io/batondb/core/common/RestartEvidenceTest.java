package io.batondb.core.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.MemberIds;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RestartEvidenceTest {
  @Test
  void memberDoesNotWaitForItsPredecessorOnTheSameServer() {
    var random = new SplittableRandom(1);
    var evidence =
        new RestartEvidence(
            RestartEvidence.LogCondition.SUSPECT, false, false, Set.of(), Set.of(), Set.of());
    long memberId = MemberIds.createRandom(3, random);

    assertThat(evidence.coversVoter(0, memberId, MemberIds.createRandom(3, random), true)).isTrue();
    assertThat(evidence.coversVoter(0, memberId, MemberIds.createRandom(2, random), true))
        .isFalse();
  }
}
