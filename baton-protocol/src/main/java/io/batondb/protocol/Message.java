package io.batondb.protocol;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** An immutable value that travels over a connection. */
public interface Message {
  /**
   * Returns the size of the rows in a response, which may be far larger than its request, else 0.
   */
  default int countPageBytes() {
    return 0;
  }

  /**
   * Returns the feature with the highest level among this message's type and its present fields.
   */
  @JsonIgnore
  default Feature getFeature() {
    return Feature.BASE;
  }
}
