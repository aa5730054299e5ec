package io.batondb.core.port;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Compresses and decompresses records without occupying the owner thread. */
public interface CodecPool {
  /**
   * Passes the result of {@code work} to {@code onResult} on the owner thread, inside this call or
   * later. Results may arrive in any order.
   *
   * @param byteCount the size of the input
   * @param work may run on any thread, so it must use only data that no longer changes
   */
  <T> void submit(int byteCount, Supplier<T> work, Consumer<T> onResult);
}
