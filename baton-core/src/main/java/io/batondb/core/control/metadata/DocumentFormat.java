package io.batondb.core.control.metadata;

import io.batondb.protocol.BatonException;

/** The version of the format of all of a pair's documents in the role store. */
record DocumentFormat(int formatVersion) {
  static final DocumentFormat CURRENT = new DocumentFormat(1);

  /** Stops a server that would misread the documents, or drop their fields when it updates them. */
  void requireSupported() {
    if (!equals(CURRENT)) {
      throw BatonException.invalid(
          "the role store has formatVersion=%d, but this release reads formatVersion=%d; run the release that wrote it",
          formatVersion, CURRENT.formatVersion());
    }
  }
}
