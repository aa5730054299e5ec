package io.batondb.producer.loss;

import io.batondb.protocol.message.LostBatch;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.schema.RowRange;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a stored row is the replay of a mutation from another loss report. Two
 * failovers can each lose a row of one key and one version, and their replays can run in any order.
 */
final class OtherExports {
  private final ActivePartition partition;
  private final LostBatch batch;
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
      LostKey key,
      byte @Nullable [] storedValue,
      Consumer<Match> onResult) {
    this.partition = partition;
    batch = key.getBatch();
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
      LostKey key,
      byte @Nullable [] storedValue,
      Consumer<Match> onResult) {
    var exports = new OtherExports(partition, key, storedValue, onResult);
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
          for (LostRow other : mutations) {
            if (other.isMutation() && Arrays.equals(other.value(), storedValue)) {
              if (isNewer(other, epoch)) {
                onResult.accept(Match.NEWER);
                return;
              }
              match = Match.OLDER;
            }
          }
          if (remainingRange != null) {
            readMutations(epochIndex, remainingRange);
          } else {
            readMutations(epochIndex + 1, keyRange);
          }
        });
  }

  /** A producer sends its lost batches again, so its own order counts before that of the epochs. */
  private boolean isNewer(LostRow other, long otherEpoch) {
    if (other.version() != batch.version()) {
      return other.version() > batch.version();
    }
    return (other.producer() != null && other.producer().equals(batch.producer()))
        ? other.sequence() > batch.sequence()
        : otherEpoch > partition.epoch();
  }
}
