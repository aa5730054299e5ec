package io.batondb.format;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Splits an input of one format into records. */
interface RecordSplitter {
  /** Returns the next record that is not blank, or null at the end. */
  @Nullable InputRecord readRecord() throws IOException;

  /** Returns how the records so far may differ from what their writer meant, or null. */
  default @Nullable String findWarning() {
    return null;
  }
}
