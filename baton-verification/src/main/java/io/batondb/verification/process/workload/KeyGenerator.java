package io.batondb.verification.process.workload;

import io.batondb.verification.simulation.workload.RowKey;
import java.util.random.RandomGenerator;

/**
 * Draws the keys of one writer. Shared keys test the order of overwrites and deletes, but a later
 * write hides a lost one there, so half of the keys are written only once.
 */
final class KeyGenerator {
  private final String prefix;
  private final RandomGenerator random;
  private long uniqueKeyCount;

  KeyGenerator(String prefix, RandomGenerator random) {
    this.prefix = prefix;
    this.random = random;
  }

  RowKey drawKey() {
    return random.nextBoolean()
        ? RowKey.drawKey(random)
        : new RowKey(prefix + "-" + uniqueKeyCount++, 0);
  }
}
