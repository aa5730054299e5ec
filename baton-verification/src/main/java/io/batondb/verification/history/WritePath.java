package io.batondb.verification.history;

/** How a write reaches the pair, which decides what its acknowledgement promises. */
public enum WritePath {
  /** The client library, or the binary protocol. The partition leader assigns the version. */
  CLIENT,
  /** The HTTP row interface. The partition leader assigns the version. */
  HTTP,
  /** A bulk load. Its version is above every write that was visible when its writer was created. */
  LOAD,
  /** A bulk load with {@code --as-of}, whose rows may lose against any other write. */
  BACKDATED_LOAD,
  /**
   * A write to the third cluster, whose receipt it carries. The pair shows it at any later time, at
   * the latest in the final contents.
   */
  INBOUND;

  boolean isLoad() {
    return this == LOAD || this == BACKDATED_LOAD;
  }
}
