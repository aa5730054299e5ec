package io.batondb.producer.loss;

import io.batondb.protocol.message.LostBatch;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowRange;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a stored row is the replay of a mutation from another loss report. Two
 * failovers can each lose a row of one key and one version, and their replays can run in any order.
 */
final class OtherExports {
  private final ActivePartition partition;
  private final LostBatch batch;
  private final StoredLoadCache storedLoads;
  private final byte @Nullable [] storedValue;
  private final RowRange keyRange;
  private final Consumer<Match> onResult;
  private final List<Long> epochs;
  private Match match = Match.NONE;

  /** The rank of the highest mutation with the stored value, relative to the lost row. */
  enum Match {
    NONE,
    OLDER,
    NEWER
  }

  private OtherExports(
      ActivePartition partition,
      StoredLoadCache storedLoads,
      LostKey key,
      byte @Nullable [] storedValue,
      Consumer<Match> onResult) {
    this.partition = partition;
    batch = key.getBatch();
    this.storedLoads = storedLoads;
    keyRange = key.getWinner().getExportRange();
    this.storedValue = storedValue;
    this.onResult = onResult;
    epochs =
        Objects.requireNonNull(partition.router().getView()).roles().lossEpochs().stream()
            .filter(epoch -> epoch != partition.epoch())
            .toList();
  }

  /** Looks for a mutation of {@code key} with {@code storedValue} in the other exports. */
  static void findMutation(
      ActivePartition partition,
      StoredLoadCache storedLoads,
      LostKey key,
      byte @Nullable [] storedValue,
      Consumer<Match> onResult) {
    var exports = new OtherExports(partition, storedLoads, key, storedValue, onResult);
    exports.readMutations(0, exports.keyRange);
  }

  private void readMutations(int epochIndex, RowRange range) {
    if (epochIndex == epochs.size()) {
      onResult.accept(match);
      return;
    }
    long epoch = epochs.get(epochIndex);
    partition.readExport(
        epoch,
        range,
        (mutations, remainingRange) -> {
          List<LostRow> matches =
              mutations.stream()
                  .filter(other -> other.isMutation() && Arrays.equals(other.value(), storedValue))
                  .toList();
          Consumer<Function<LostRow, LostBatch>> compareMatches =
              findBatch -> {
                match = matches.isEmpty() ? match : Match.OLDER;
                if (matches.stream()
                    .anyMatch(other -> isNewer(other, findBatch.apply(other), epoch))) {
                  onResult.accept(Match.NEWER);
                } else if (remainingRange != null) {
                  readMutations(epochIndex, remainingRange);
                } else {
                  readMutations(epochIndex + 1, keyRange);
                }
              };
          // Only a row from the row store needs the markers of its export.
          if (matches.stream().anyMatch(LostRow::hasUnknownProducer)) {
            storedLoads.readLoads(epoch, loads -> compareMatches.accept(loads::findBatch));
          } else {
            compareMatches.accept(LostRow::getBatch);
          }
        });
  }

  /** A producer sends its lost batches again, so its own order counts before that of the epochs. */
  private boolean isNewer(LostRow other, LostBatch otherBatch, long otherEpoch) {
    if (other.version() != batch.version()) {
      return other.version() > batch.version();
    }
    ProducerId producer = otherBatch.producer();
    if (producer == null || !producer.equals(batch.producer())) {
      return otherEpoch > partition.epoch();
    }
    // An attributed row is its key's last mutation up to and including that sequence.
    boolean attributed = !otherBatch.equals(other.getBatch());
    return otherBatch.sequence() > batch.sequence()
        || (attributed && otherBatch.sequence() == batch.sequence());
  }
}
