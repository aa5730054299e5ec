package io.batondb.protocol;

/** An immutable value that travels over a connection. */
public interface Message {
  /**
   * Returns the size of the rows in a response, which may be far larger than its request, else 0.
   */
  default int countPageBytes() {
    return 0;
  }
}
