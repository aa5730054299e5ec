package io.batondb.format;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Splits an input of one format into records. */
interface RecordSplitter {
  /** Returns the next record that is not blank, or null at the end. */
  @Nullable InputRecord readRecord() throws IOException;
}
