package io.batondb.cli.local;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** A simulated data center. Its name is also the name of the cluster that it holds. */
public enum Site {
  EAST,
  WEST,
  THIRD;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
