package io.batondb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.raft.LogEntry;
import io.batondb.raft.LogWrite;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random writes, reads, I/O errors, crashes and power losses against {@link GroupModel}. The
 * property {@code wal.seeds} sets the number of runs. The seed does not fix the thread schedule.
 */
class LogModelTest {
  private static final int GROUP_COUNT = 4;
  private static final int RESTART_COUNT = 12;

  /** The state after each write, starting with the last state that is known to be durable. */
  private final List<List<GroupModel>> history =
      new ArrayList<>(List.of(Collections.nCopies(GROUP_COUNT, GroupModel.EMPTY)));

  private long durableSequence;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("wal.seeds", 60));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void recoveryYieldsPrefixOfWritesThatIncludesEveryAcknowledgedWrite(long seed)
      throws IOException {
    Random random = new Random(seed);
    MemoryLogDirectory directory = new MemoryLogDirectory(seed);
    for (int restart = 0; restart < RESTART_COUNT; restart++) {
      boolean faulty = random.nextInt(5) > 0;
      if (faulty) {
        directory.injectFault(
            random.nextInt(random.nextBoolean() ? 25 : 250), random.nextBoolean());
      }
      LogSettings settings = LogSettings.DEFAULT.withSegmentBytes((64 << 10) << random.nextInt(2));
      try (LogDriver driver = new LogDriver(directory, settings)) {
        if (verifyRecovery(driver)) {
          runWorkload(driver, random);
        }
        if (driver.getFailure() != null) {
          throw new IOException(driver.getFailure().getMessage(), driver.getFailure());
        }
      } catch (IOException e) {
        if (!faulty || !"injected fault".equals(e.getMessage())) {
          throw e;
        }
      }
      if (random.nextBoolean()) {
        directory.losePower(random.nextInt(3) == 0 ? 0.97 : random.nextDouble());
      } else {
        directory.restartProcess();
      }
    }
    try (LogDriver driver = new LogDriver(directory)) {
      assertThat(verifyRecovery(driver)).isTrue();
    }
  }

  /** Returns false if the log failed. What a log has reported once counts as acknowledged. */
  private boolean verifyRecovery(LogDriver driver) {
    assertThat(driver.log.getDurableSequence()).isGreaterThanOrEqualTo(durableSequence);
    durableSequence = driver.log.getDurableSequence();
    List<String> actual =
        IntStream.range(0, GROUP_COUNT).mapToObj(driver::describeRecoveredLog).toList();
    if (driver.getFailure() != null) {
      return false;
    }
    List<GroupModel> expected =
        history.stream()
            .filter(groups -> describeGroups(groups).equals(actual))
            .findFirst()
            .orElse(history.getFirst());
    assertThat(actual).isEqualTo(describeGroups(expected));
    history.clear();
    history.add(expected);
    return true;
  }

  private static List<String> describeGroups(List<GroupModel> groups) {
    return groups.stream().map(GroupModel::describe).toList();
  }

  private void runWorkload(LogDriver driver, Random random) {
    int writeCount = random.nextInt(4) == 0 ? random.nextInt(3) : random.nextInt(150);
    for (int i = 0; i < writeCount && driver.getFailure() == null; i++) {
      // Group 0 is the busiest, and the last group pins old segments.
      int groupId = random.nextInt(1 + random.nextInt(GROUP_COUNT));
      List<GroupModel> groups = new ArrayList<>(history.getLast());
      LogWrite write = groups.get(groupId).generateWrite(groupId, random);
      groups.set(groupId, groups.get(groupId).applyWrite(write));
      history.add(groups);
      driver.submitWrite(write);
      if (random.nextInt(3) == 0 && driver.awaitWrites()) {
        assertThat(driver.log.getPendingBytes()).isZero();
        verifyRead(driver, random);
      }
    }
    history.subList(0, driver.getDurableCount()).clear();
    durableSequence = driver.log.getDurableSequence();
  }

  private void verifyRead(LogDriver driver, Random random) {
    int groupId = random.nextInt(GROUP_COUNT);
    GroupModel group = history.getLast().get(groupId);
    long baseIndex = group.base().index();
    long fromIndex = random.nextLong(baseIndex, group.getLastIndex() + 1);
    long toIndex = random.nextLong(fromIndex, group.getLastIndex() + 1);
    int maxBytes = random.nextInt(5000);
    List<LogEntry> actual = driver.readEntries(groupId, fromIndex, toIndex, maxBytes);
    if (actual == null) {
      return;
    }
    if (fromIndex == baseIndex) {
      assertThat(actual).isEmpty();
      return;
    }
    assertThat(actual).hasSizeBetween(1, (int) (toIndex - fromIndex + 1));
    int start = (int) (fromIndex - baseIndex - 1);
    assertThat(GroupModel.describeEntries(actual))
        .isEqualTo(
            GroupModel.describeEntries(group.entries().subList(start, start + actual.size())));
    if (actual.size() > 1) {
      assertThat(actual.stream().limit(actual.size() - 1).mapToInt(e -> e.payload().length).sum())
          .isLessThan(maxBytes);
    }
  }
}
