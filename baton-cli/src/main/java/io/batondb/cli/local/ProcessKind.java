package io.batondb.cli.local;

import java.util.Locale;

/** What a local process runs. */
public enum ProcessKind {
  SERVER,
  ROLE_STORE,
  LINK;

  @com.fasterxml.jackson.annotation.JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
