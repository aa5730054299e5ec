package io.batondb.verification.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.PartitionWrite;
import io.batondb.producer.Router;
import io.batondb.producer.load.ChunkGapException;
import io.batondb.producer.load.LoadChunk;
import io.batondb.producer.load.LoadProgress;
import io.batondb.producer.load.LoadService;
import io.batondb.producer.load.LoadTarget;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.ProducerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LoadServiceTest {
  private static final LoadTarget TARGET = new LoadTarget(ScriptedPair.TABLE_ID, 1, "march", null);
  private static final LoadChunk FIRST = ScriptedPair.createChunk("first");
  private static final LoadChunk SECOND = ScriptedPair.createChunk("second");

  private final ScriptedPair pair = new ScriptedPair(1);
  private final LoadService east = new LoadService(pair.startRouter("east"));
  private final LoadService west = new LoadService(pair.startRouter("west"));

  @Test
  void appliesARepeatedChunkOnceAndRefusesOtherContent() {
    assertThat(putChunk(east, 1, FIRST)).isEqualTo(2L);
    assertThat(putChunk(east, 2, SECOND)).isEqualTo(3L);
    assertThat(putChunk(east, 1, FIRST)).isEqualTo(3L);
    assertThat(putChunk(east, 1, SECOND)).isEqualTo(ErrorCode.CHUNK_MISMATCH);
    assertThat(pair.listKeys("east"))
        .isEqualTo(ScriptedPair.listExpectedKeys(List.of(FIRST, SECOND)));
  }

  @Test
  void opensNothingForARefusedChunk() {
    assertThat(putChunk(east, 0, FIRST)).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(putChunk(east, 2, FIRST)).isEqualTo("gap, nextChunk=1");
    assertThat(putChunk(west, 1, FIRST)).isEqualTo(ErrorCode.NOT_ACTIVE);
    assertThat(getProgress(east)).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void namesTheFirstChunkThatAFailoverLost() {
    putChunk(east, 1, FIRST);
    pair.events.runFor(Duration.ofSeconds(2));
    pair.replicating = false;
    putChunk(east, 2, SECOND);
    assertThat(getProgress(west)).isEqualTo(new LoadProgress(3, 1L));
    pair.failOver();
    pair.events.runFor(Duration.ofSeconds(1));
    assertThat(putChunk(west, 3, FIRST)).isEqualTo("gap, nextChunk=2");
    assertThat(completeLoad(west, 2L)).isEqualTo("gap, nextChunk=2");
    assertThat(completeLoad(west, null)).isEqualTo(ErrorCode.CONFLICT);
    assertThat(putChunk(west, 2, SECOND)).isEqualTo(3L);
    assertThat(completeLoad(west, 2L)).isEqualTo(new LoadProgress(3, 1L));
  }

  @Test
  void completesOnlyWholeChunksAndThenTakesNoNewOne() {
    pair.replicating = false;
    putChunk(east, 1, FIRST);
    pair.dropLastBatch(3);
    assertThat(completeLoad(east, null)).isEqualTo("gap, nextChunk=1");
    putChunk(east, 1, FIRST);
    assertThat(completeLoad(east, 0L)).isEqualTo(ErrorCode.CONFLICT);
    assertThat(completeLoad(east, null)).isEqualTo(new LoadProgress(2, 0L));
    assertThat(putChunk(east, 1, FIRST)).isEqualTo(2L);
    assertThat(putChunk(east, 2, SECOND)).isEqualTo(ErrorCode.CONFLICT);
    assertThat(pair.listKeys("east")).isEqualTo(ScriptedPair.listExpectedKeys(List.of(FIRST)));
  }

  @Test
  void refusesAPartlyLostChunkWhoseHashNoPartitionKeeps() {
    int chunkCount = ScriptedPair.HASH_WINDOW + 1;
    for (int chunkNumber = 1; chunkNumber <= chunkCount; chunkNumber++) {
      putChunk(east, chunkNumber, FIRST);
    }
    int anchor =
        ProducerId.forLoad(TARGET.tableId(), TARGET.loadId())
            .getAnchorPartition(ScriptedPair.PARTITION_COUNT);
    IntStream.range(0, chunkCount).forEach(_ -> pair.dropLastBatch(anchor));
    List<List<String>> savedKeys = pair.listKeys("east");

    assertThat(putChunk(east, 1, SECOND)).isEqualTo(ErrorCode.CONFLICT);

    assertThat(pair.listKeys("east")).isEqualTo(savedKeys);
  }

  @Test
  void completesALoadWhoseRecordTheRoleStoreHasLost() {
    pair.replicating = false;
    putChunk(east, 1, FIRST);
    long rowVersion = pair.loads.remove(TARGET.loadId()).rowVersion();

    assertThat(completeLoad(east, 1L)).isEqualTo(new LoadProgress(2, 0L));

    assertThat(pair.loads.values()).extracting(LoadRecord::rowVersion).containsExactly(rowVersion);
  }

  @Test
  void restoresTheRecordOfOnlyALoadThatHasCursors() {
    assertThat(restoreLoad()).isEqualTo(ErrorCode.NOT_FOUND);
    putChunk(east, 1, FIRST);
    LoadRecord load = pair.loads.remove(TARGET.loadId());

    assertThat(restoreLoad()).isEqualTo(load.withOpenedEpoch(0));
  }

  private Object restoreLoad() {
    return awaitOutcome(
        onOutcome -> east.restoreLoad(TARGET, Router.NO_DEADLINE, onOutcome::accept, onOutcome));
  }

  private Object putChunk(LoadService service, long chunkNumber, LoadChunk chunk) {
    return awaitOutcome(onOutcome ->
        service.putChunk(
            TARGET,
            chunkNumber,
            chunk,
            PartitionWrite.ANY_EPOCH,
            Router.NO_DEADLINE,
            onOutcome::accept,
            onOutcome));
  }

  private Object getProgress(LoadService service) {
    return awaitOutcome(
        onOutcome -> service.getProgress(TARGET, Router.NO_DEADLINE, onOutcome::accept, onOutcome));
  }

  private Object completeLoad(LoadService service, @Nullable Long chunkCount) {
    return awaitOutcome(onOutcome ->
        service.completeLoad(TARGET, chunkCount, Router.NO_DEADLINE, onOutcome::accept, onOutcome));
  }

  /** Returns the result, or the error code, or a description of the gap. */
  private Object awaitOutcome(Consumer<Consumer<Object>> operation) {
    List<Object> outcomes = new ArrayList<>();
    operation.accept(outcomes::add);
    pair.runUntil(() -> !outcomes.isEmpty());
    assertThat(outcomes).hasSize(1);
    return switch (outcomes.getFirst()) {
      case ChunkGapException gap -> "gap, nextChunk=" + gap.getNextChunk();
      case BatonException failure -> failure.getCode();
      case Object result -> result;
    };
  }
}
