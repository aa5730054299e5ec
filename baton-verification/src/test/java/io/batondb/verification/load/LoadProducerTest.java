package io.batondb.verification.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.load.ChunkSource;
import io.batondb.producer.load.LoadChunk;
import io.batondb.producer.load.LoadListener;
import io.batondb.producer.load.LoadProducer;
import io.batondb.producer.load.LoadProgress;
import io.batondb.producer.load.LoadSettings;
import io.batondb.producer.load.LoadTarget;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoadProducerTest {
  private static final String LOAD_ID = "march";
  private static final LoadSettings SETTINGS =
      new LoadSettings(2000, Duration.ofSeconds(60), Duration.ofSeconds(5));

  private ScriptedPair pair = new ScriptedPair(1);

  private static List<LoadChunk> createChunks(int chunkCount) {
    return IntStream.rangeClosed(1, chunkCount)
        .mapToObj(number -> ScriptedPair.createChunk("chunk" + number))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  static LongStream generateSeeds() {
    return LongStream.range(0, 100);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void appliesEveryRowOnceAndInOrderUnderFaults(long seed) {
    pair = new ScriptedPair(seed);
    pair.overloadProbability = 0.05;
    List<LoadChunk> chunks = createChunks(150);
    var run = new LoadRun(chunks, null);
    for (int faultCount = 0; faultCount < 12 && run.progress == null; faultCount++) {
      switch (pair.events.getRandom().nextInt(4)) {
        case 0 -> pair.switchOver();
        case 1 -> pair.failOver();
        case 2 -> pair.resetConnections();
        default -> {
          run.producer.stop();
          run = new LoadRun(chunks, null);
        }
      }
      pair.events.runFor(pair.events.drawDuration(0, 600));
    }
    assertThat(run.awaitCompletion()).isEqualTo(new LoadProgress(151, 150L));
    assertBothClustersHave(chunks);
    assertThat(getLoad().chunkCount()).isEqualTo(150);
  }

  @Test
  void resendsAcknowledgedChunksThatAFailoverLost() {
    pair.replicating = false;
    List<LoadChunk> chunks = createChunks(40);
    var run = new LoadRun(chunks, null);
    pair.runUntil(() -> run.producer.getProgress().nextChunk() == 41);
    pair.beginFailover();
    pair.events.runFor(SETTINGS.standbyTimeout().multipliedBy(2));
    pair.failOver();
    pair.replicating = true;
    assertThat(run.awaitCompletion().hasStandbyCaughtUp()).isTrue();
    assertThat(Collections.frequency(run.requestedChunks, 1L)).isEqualTo(2);
    assertBothClustersHave(chunks);
  }

  @Test
  void readsNoChunkTwiceInASwitchover() {
    var run = new LoadRun(createChunks(100), null);
    pair.runUntil(() -> run.producer.getProgress().nextChunk() > 20);
    pair.switchOver();
    run.awaitCompletion();
    assertThat(run.requestedChunks).doesNotHaveDuplicates();
  }

  @Test
  void continuesFromTheCursorAfterAGap() {
    List<LoadChunk> chunks = createChunks(100);
    var run = new LoadRun(chunks, null);
    pair.runUntil(() -> run.producer.getProgress().nextChunk() > 20);
    IntStream.range(0, 15).forEach(_ -> pair.dropLastBatch(2));
    run.awaitCompletion();
    assertBothClustersHave(chunks);
  }

  @Test
  void reportsAStandbyThatLacksChunks() {
    pair.replicating = false;
    assertThat(new LoadRun(createChunks(5), null).awaitCompletion())
        .isEqualTo(new LoadProgress(6, 0L));
  }

  @Test
  void reportsAnUnreachableStandby() {
    var _ = pair.network.block(PathFilter.around(machine -> machine.getSite().equals("west")));
    assertThat(new LoadRun(createChunks(5), null).awaitCompletion())
        .isEqualTo(new LoadProgress(6, null));
  }

  @Test
  void resumesWithOnlyTheAnchorsPartOfSavedChunks() {
    List<LoadChunk> chunks = createChunks(30);
    new LoadRun(chunks, null).awaitCompletion();
    LoadRecord load = getLoad();
    pair.transferredRowCount = 0;
    assertThat(new LoadRun(chunks, null).awaitCompletion()).isEqualTo(new LoadProgress(31, 30L));
    assertThat(pair.transferredRowCount)
        .isIn(
            ScriptedPair.listExpectedKeys(chunks).stream()
                .map(keys -> (long) keys.size())
                .toList());
    assertThat(getLoad()).isEqualTo(load);
  }

  @ParameterizedTest(name = "changedIndex={0}")
  @ValueSource(ints = {0, 5, 9})
  void refusesOtherContentBeforeApplyingAnyOfIt(int changedIndex) {
    List<LoadChunk> committed = createChunks(10);
    commitAndStop(committed);
    List<LoadChunk> changed = createChunks(20);
    changed.set(changedIndex, ScriptedPair.createChunk("other"));
    assertThat(new LoadRun(changed, null).awaitFailure()).isEqualTo(ErrorCode.CHUNK_MISMATCH);
    assertBothClustersHave(committed);
  }

  /** Commits {@code chunks}, and then removes all but the first from {@code partition}. */
  private void loseChunks(List<LoadChunk> chunks, int partition) {
    commitAndStop(chunks);
    IntStream.range(1, chunks.size()).forEach(_ -> pair.dropLastBatch(partition));
  }

  private void commitAndStop(List<LoadChunk> chunks) {
    var run = new LoadRun(chunks, null);
    run.blocksAtEnd = true;
    pair.runUntil(() -> run.producer.getProgress().nextChunk() == chunks.size() + 1);
    run.producer.stop();
  }

  private void assertOtherSecondChunkFails(int chunkCount) {
    List<LoadChunk> changed = createChunks(chunkCount);
    changed.set(1, ScriptedPair.createChunk("other"));
    assertThat(new LoadRun(changed, null).awaitFailure()).isEqualTo(ErrorCode.CHUNK_MISMATCH);
  }

  @ParameterizedTest(name = "partition={0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void refusesOtherContentOfAChunkThatOnePartitionLost(int partition) {
    List<LoadChunk> chunks = createChunks(ScriptedPair.HASH_WINDOW + 1);
    loseChunks(chunks, partition);

    assertOtherSecondChunkFails(chunks.size());

    new LoadRun(chunks, null).awaitCompletion();
    assertBothClustersHave(chunks);
  }

  @ParameterizedTest(name = "partition={0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void neverCompletesWithOtherContentBeforeTheHashWindow(int partition) {
    List<LoadChunk> chunks = createChunks(2 * ScriptedPair.HASH_WINDOW);
    loseChunks(chunks, partition);

    assertOtherSecondChunkFails(chunks.size());
    assertThat(new LoadRun(createChunks(3), null).awaitFailure())
        .isEqualTo(ErrorCode.CHUNK_MISMATCH);

    assertThat(getLoad().chunkCount()).isNull();
    new LoadRun(chunks, null).awaitCompletion();
    assertBothClustersHave(chunks);
  }

  @Test
  void refusesAnInputThatChangesBeforeALostChunkIsReadAgain() {
    pair.replicating = false;
    List<LoadChunk> chunks = createChunks(5);
    var run = new LoadRun(chunks, null);
    pair.runUntil(() -> run.producer.getProgress().nextChunk() == 6);
    chunks.set(1, ScriptedPair.createChunk("other"));

    pair.failOver();

    assertThat(run.awaitFailure()).isEqualTo(ErrorCode.CHUNK_MISMATCH);
    pair.events.runFor(Duration.ofSeconds(1));
    assertThat(pair.listKeys("west").stream().flatMap(List::stream)).doesNotContain("other-0");
  }

  @Test
  void resumesWithItsFirstVersionAfterTheRoleStoreHasLostItsRecord() {
    commitAndStop(createChunks(3));
    long rowVersion = getLoad().rowVersion();
    pair.loads.clear();

    new LoadRun(createChunks(6), null).awaitCompletion();

    assertThat(getLoad().rowVersion()).isEqualTo(rowVersion);
    assertBothClustersHave(createChunks(6));
  }

  @Test
  void refusesAShorterOrLongerInput() {
    new LoadRun(createChunks(10), null).awaitCompletion();
    assertThat(new LoadRun(createChunks(9), null).awaitFailure())
        .isEqualTo(ErrorCode.CHUNK_MISMATCH);
    assertThat(new LoadRun(createChunks(11), null).awaitFailure()).isEqualTo(ErrorCode.CONFLICT);
    assertBothClustersHave(createChunks(10));
  }

  @Test
  void keepsTheAsOfOfTheFirstRun() {
    assertThat(new LoadRun(List.of(), Long.MAX_VALUE).awaitFailure())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(pair.loads).isEmpty();
    assertThat(new LoadRun(List.of(), 1000L).awaitCompletion()).isEqualTo(new LoadProgress(1, 0L));
    assertThat(new LoadRun(List.of(), 2000L).awaitFailure()).isEqualTo(ErrorCode.CONFLICT);
    assertThat(getLoad().rowVersion()).isEqualTo(1000);
  }

  @Test
  void boundsItsWindowAndFailsAtTheTimeoutWhileOverloaded() {
    List<LoadChunk> chunks = createChunks(100);
    var run = new LoadRun(chunks, null);
    pair.runUntil(() -> run.producer.getProgress().nextChunk() > 1);
    pair.overloadProbability = 1;
    assertThat(run.awaitFailure()).isEqualTo(ErrorCode.OVERLOADED);
    long uncommittedCount =
        run.requestedChunks.getLast() - run.producer.getProgress().nextChunk() + 1;
    assertThat(uncommittedCount)
        .isBetween(2L, SETTINGS.maxWindowBytes() / chunks.getFirst().byteCount() + 1);
  }

  private LoadRecord getLoad() {
    return Objects.requireNonNull(pair.loads.get(LOAD_ID));
  }

  private void assertBothClustersHave(List<LoadChunk> chunks) {
    pair.events.runFor(Duration.ofSeconds(2));
    assertThat(pair.listKeys("east")).isEqualTo(ScriptedPair.listExpectedKeys(chunks));
    assertThat(pair.listKeys("west")).isEqualTo(ScriptedPair.listExpectedKeys(chunks));
  }

  /** A started producer with its source and its outcome. */
  private final class LoadRun implements ChunkSource, LoadListener {
    final List<LoadChunk> chunks;
    final LoadProducer producer;
    final List<Long> requestedChunks = new ArrayList<>();
    boolean blocksAtEnd;
    @Nullable LoadProgress progress;
    @Nullable BatonException failure;

    LoadRun(List<LoadChunk> chunks, @Nullable Long asOfMicros) {
      this.chunks = chunks;
      producer =
          new LoadProducer(
              pair.startRouter(null),
              new LoadTarget(ScriptedPair.TABLE_ID, 1, LOAD_ID, asOfMicros),
              SETTINGS,
              this,
              this);
      producer.start();
    }

    @Override
    public void readChunk(
        long chunkNumber,
        Consumer<@Nullable LoadChunk> onChunk,
        Consumer<BatonException> onFailure) {
      requestedChunks.add(chunkNumber);
      if (chunkNumber <= chunks.size()) {
        pair.events.schedule(
            pair.events.drawDuration(0, 3),
            () -> onChunk.accept(chunks.get((int) chunkNumber - 1)));
      } else if (!blocksAtEnd) {
        onChunk.accept(null);
      }
    }

    @Override
    public void onCompleted(LoadProgress finalProgress) {
      progress = finalProgress;
    }

    @Override
    public void onFailure(BatonException exception) {
      failure = exception;
    }

    LoadProgress awaitCompletion() {
      pair.runUntil(() -> progress != null || failure != null);
      assertThat(failure).isNull();
      return Objects.requireNonNull(progress);
    }

    ErrorCode awaitFailure() {
      pair.runUntil(() -> progress != null || failure != null);
      assertThat(progress).isNull();
      return Objects.requireNonNull(failure).getCode();
    }
  }
}
