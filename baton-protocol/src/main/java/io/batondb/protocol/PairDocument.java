package io.batondb.protocol;

/**
 * A document of the role store that also travels as a message. Of two copies of one pair, the
 * higher version is newer.
 */
public interface PairDocument extends Message {
  String pairId();

  long version();
}
