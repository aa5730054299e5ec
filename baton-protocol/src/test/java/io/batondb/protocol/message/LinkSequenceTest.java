package io.batondb.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class LinkSequenceTest {
  @Test
  void pagesLieAboveEveryEarlierCursorAndBelowTheirSnapshot() {
    var random = new SplittableRandom(1);
    for (int count = 0; count < 1000; count++) {
      long position = random.nextLong(1, 1L << 43);
      long announcement = LinkSequence.forAnnouncement(LinkSequence.forPosition(position - 1));
      long first = LinkSequence.forNextPage(position, random.nextLong(announcement + 1));
      long second = LinkSequence.forNextPage(position, first);

      assertThat(List.of(announcement, first, second, LinkSequence.forPosition(position)))
          .isSorted()
          .doesNotHaveDuplicates();
      assertThat(List.of(announcement, first, second)).noneMatch(LinkSequence::isComplete);
      assertThat(LinkSequence.getPosition(LinkSequence.forPosition(position))).isEqualTo(position);
    }
  }

  @Test
  void overflowIsRefused() {
    assertThatThrownBy(() -> LinkSequence.forPosition(1L << 43)).hasMessageContaining("position=");
    assertThatThrownBy(() -> LinkSequence.forNextPage(7, LinkSequence.forPosition(7) - 1))
        .hasMessageContaining("batches");
  }
}
