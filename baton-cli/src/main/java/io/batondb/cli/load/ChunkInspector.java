package io.batondb.cli.load;

import io.batondb.protocol.BatonException;

/** Sees a load's input before it is sent. A {@link BatonException} from it stops the load. */
@FunctionalInterface
interface ChunkInspector {
  /** Gets each chunk once, in order. */
  void inspectChunk(ParsedChunk chunk);

  /** Returns whether the chunks so far must not be sent before later input has been inspected. */
  default boolean needsMoreInput() {
    return false;
  }

  /** Runs at the end of the input, before the load is completed. It may run more than once. */
  default void inspectEnd() {}
}
