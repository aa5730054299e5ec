package io.batondb.storage.rows;

import java.util.stream.LongStream;

/** The seeds of the row store's model tests, which two system properties replace. */
final class ModelSeeds {
  private ModelSeeds() {}

  static LongStream generateSeeds(int defaultSeedCount) {
    long firstSeed = Long.getLong("baton.rows.firstSeed", 0);
    return LongStream.range(
        firstSeed, firstSeed + Integer.getInteger("baton.rows.seedCount", defaultSeedCount));
  }
}
