package io.batondb.cli.local;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a local process runs. */
public enum ProcessKind {
  SERVER,
  ROLE_STORE,
  LINK;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
