package io.batondb.core.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.CursorSettings;
import io.batondb.core.partition.retention.CursorReleasePlanner;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** One partition with its share of a server's heap of 1 GiB, under the rules of a leader. */
class CursorMemoryTest {
  private static final long HEAP_BYTES = 1L << 30;

  private final SplittableRandom random = new SplittableRandom(1);
  private final PartitionState state = new PartitionState();
  private final Set<ProducerId> openLoads = new HashSet<>();
  private CursorMemory memory;
  private CursorReleasePlanner planner;
  private long peerBudgetBytes = Long.MAX_VALUE;
  private long timeMillis = 1_800_000_000_000L;
  private long version;

  private void startPartition(int replicaCount) {
    CursorSettings settings = CursorSettings.forHeap(HEAP_BYTES / replicaCount);
    memory = new CursorMemory(settings);
    planner = new CursorReleasePlanner(memory, settings.minIdleTime(), 0);
    activateEpoch(1, "east");
  }

  private void activateEpoch(long epoch, String cluster) {
    state.applyRecord(
        StreamRecord.encodeActivation(state.getHead(), epoch, timeMillis, cluster, 0), List.of());
  }

  private Batch createBatch(ProducerId producer) {
    version = Math.max(version, timeMillis * 1000) + 1;
    long contentHash = producer.kind() == ProducerId.Kind.NAMED ? random.nextLong() : 0;
    return new Batch(
        producer,
        0,
        1,
        0,
        1,
        new BatchAttributes(contentHash, 0, 0, contentHash, 0).restrictTo(producer.kind()),
        RowBlock.EMPTY,
        version);
  }

  private ProducerId drawProducer(ProducerId.Kind kind) {
    return new ProducerId(
        kind, kind == ProducerId.Kind.CLIENT ? timeMillis : random.nextLong(), random.nextLong());
  }

  private void runSecond(List<Batch> batches) {
    state.applyRecord(
        StreamRecord.encodeRows(timeMillis, batches).linkTo(state.getHead()), List.of());
    timeMillis += 1000;
    memory.runMaintenance(List.of(state), peerBudgetBytes, timeMillis);
    CursorRelease release =
        planner.planRelease(
            state,
            _ -> false,
            load -> openLoads.contains(load) ? new LoadRecord(1, "open", 1, 1) : null,
            List.of());
    state.applyRecord(
        StreamRecord.encodeHorizon(state.getHead(), timeMillis, List.of(), release), List.of());
  }

  /** Returns how many producers were admitted before the first refusal. */
  private int addProducers(ProducerId.Kind kind, int count, int countPerSecond) {
    int addedCount = 0;
    for (; addedCount < count && findRefusal(kind) == null; addedCount += countPerSecond) {
      runSecond(
          Stream.generate(() -> createBatch(drawProducer(kind))).limit(countPerSecond).toList());
    }
    return addedCount;
  }

  private @Nullable String findRefusal(ProducerId.Kind kind) {
    return memory.findRefusal(createBatch(drawProducer(kind)), true);
  }

  private Batch addProducer(ProducerId.Kind kind) {
    Batch batch = createBatch(drawProducer(kind));
    runSecond(List.of(batch));
    return batch;
  }

  private boolean hasCursor(Batch batch) {
    return PartitionState.decode(state.encodeParts())
            .getCursors()
            .getSequence(batch.producer(), timeMillis)
        == 1;
  }

  @ParameterizedTest(name = "replicaCount={0}")
  @CsvSource({"1024, false", "19, true"})
  void tenRedeploymentsInAnHourAreAdmitted(int replicaCount, boolean expectedFirstCursor) {
    startPartition(replicaCount);
    Batch first = addProducer(ProducerId.Kind.CLIENT);

    assertThat(addProducers(ProducerId.Kind.CLIENT, 40_000, 20)).isEqualTo(40_000);
    Batch recent = addProducer(ProducerId.Kind.CLIENT);
    addProducers(ProducerId.Kind.CLIENT, 58 * 20, 20);

    assertThat(hasCursor(recent)).isTrue();
    assertThat(hasCursor(first)).isEqualTo(expectedFirstCursor);
    assertThat(first.producer().high() >= state.getCursors().getClientCutoffMillis())
        .isEqualTo(expectedFirstCursor);
  }

  @Test
  @Tag("extended")
  void millionEndedLoadsReleaseNeitherAnOpenLoadNorOneThatALossReportNeeds() {
    startPartition(16);
    Batch open = addProducer(ProducerId.Kind.LOAD);
    openLoads.add(open.producer());
    Batch ended = addProducer(ProducerId.Kind.LOAD);
    Batch resumed = createBatch(drawProducer(ProducerId.Kind.LOAD));
    timeMillis += 1000;
    activateEpoch(2, "west");
    runSecond(List.of(resumed));

    assertThat(addProducers(ProducerId.Kind.LOAD, 1_000_000, 500)).isEqualTo(1_000_000);

    assertThat(List.of(open, ended, resumed))
        .filteredOn(this::hasCursor)
        .containsExactly(open, resumed);
  }

  /** Each producer has a cursor in its home partition and one in that of its row. */
  @Test
  void millionNamedProducersFitAndTheLimitRefusesOnlyNewOnesOfTheirKind() {
    startPartition(16);
    Batch first = addProducer(ProducerId.Kind.NAMED);

    assertThat(addProducers(ProducerId.Kind.NAMED, 1_000_000, 1000))
        .isBetween(2_000_000 / 16, 3_000_000 / 16);

    assertThat(findRefusal(ProducerId.Kind.NAMED)).contains("kind=NAMED", "limitBytes=6710886");
    assertThat(findRefusal(ProducerId.Kind.CLIENT)).isNull();
    assertThat(memory.findRefusal(first, false)).isNull();
    assertThat(DuplicateCheck.findRefusal(state.getCursors(), first, timeMillis)).isNull();
    timeMillis += Duration.ofDays(1).toMillis();
    addProducer(ProducerId.Kind.CLIENT);
    assertThat(findRefusal(ProducerId.Kind.NAMED)).isNull();
  }

  @ParameterizedTest
  @EnumSource(ProducerId.Kind.class)
  void smallestHeapOfThePairLimitsEveryKind(ProducerId.Kind kind) {
    startPartition(1);
    peerBudgetBytes = 1 << 20;

    assertThat(addProducers(kind, 100_000, 1000)).isLessThan(100_000);

    assertThat(state.getCursors().estimatePackedBytes(kind)).isLessThan(peerBudgetBytes / 2);
  }

  @Test
  void encodingsShareAllButWhatChanged() {
    startPartition(16);
    Batch first = addProducer(ProducerId.Kind.CLIENT);
    addProducers(ProducerId.Kind.CLIENT, 40_000, 1000);
    addProducers(ProducerId.Kind.CLIENT, 100, 1);
    List<byte[]> checkpointParts = state.encodeParts().parts();

    addProducers(ProducerId.Kind.CLIENT, 30, 1);
    runSecond(
        List.of(
            new Batch(
                first.producer(), 1, 2, 1, 1, BatchAttributes.NONE, RowBlock.EMPTY, version + 1)));

    assertThat(
            state.encodeParts().parts().stream()
                .filter(part -> !checkpointParts.contains(part))
                .mapToInt(part -> part.length)
                .sum())
        .isLessThan(state.encode().length / 50);
  }
}
