package io.batondb.producer.loss;

import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.schema.RowRange;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a stored row is the replay of a newer mutation from another loss report. Two
 * failovers can each lose a row of one key and one version, and their replays can run in any order.
 */
final class OtherExports {
  private final ActivePartition partition;
  private final LostRow row;
  private final byte @Nullable [] storedValue;
  private final Consumer<Boolean> onResult;
  private final List<Long> epochs;

  private OtherExports(
      ActivePartition partition,
      LostRow row,
      byte @Nullable [] storedValue,
      Consumer<Boolean> onResult) {
    this.partition = partition;
    this.row = row;
    this.storedValue = storedValue;
    this.onResult = onResult;
    epochs =
        Objects.requireNonNull(partition.router().getView()).roles().lossEpochs().stream()
            .filter(epoch -> epoch != partition.epoch())
            .toList();
  }

  /**
   * Reports true if another export has a mutation with {@code storedValue} that outranks {@code
   * row}.
   */
  static void findNewerMutation(
      ActivePartition partition,
      LostRow row,
      byte @Nullable [] storedValue,
      Consumer<Boolean> onResult) {
    new OtherExports(partition, row, storedValue, onResult).readMutations(0, row.getExportRange());
  }

  private void readMutations(int epochIndex, RowRange range) {
    if (epochIndex == epochs.size()) {
      onResult.accept(false);
      return;
    }
    long epoch = epochs.get(epochIndex);
    partition.readExport(
        epoch,
        range,
        (mutations, remainingRange) -> {
          if (mutations.stream()
              .filter(LostRow::isMutation)
              .anyMatch(
                  other -> Arrays.equals(other.value(), storedValue) && isNewer(other, epoch))) {
            onResult.accept(true);
          } else if (remainingRange != null) {
            readMutations(epochIndex, remainingRange);
          } else {
            readMutations(epochIndex + 1, row.getExportRange());
          }
        });
  }

  /** A producer sends its lost batches again, so its own order counts before that of the epochs. */
  private boolean isNewer(LostRow other, long otherEpoch) {
    if (other.version() != row.version()) {
      return other.version() > row.version();
    }
    return (other.producer() != null && other.producer().equals(row.producer()))
        ? other.sequence() > row.sequence()
        : otherEpoch > partition.epoch();
  }
}
