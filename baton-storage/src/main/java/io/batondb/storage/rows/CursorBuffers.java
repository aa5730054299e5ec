package io.batondb.storage.rows;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The memory of a {@link RunCursor}. Each thread recycles a few, because a look-up would otherwise
 * allocate 12 KiB for each run that has its key.
 */
final class CursorBuffers {
  private static final int MAX_IDLE_COUNT = 12;
  private static final int MAX_IDLE_ARRAY_BYTES = 12 << 10;
  private static final byte[] EMPTY = new byte[0];
  private static final ThreadLocal<Deque<CursorBuffers>> IDLE_BUFFERS =
      ThreadLocal.withInitial(ArrayDeque::new);

  final IndexPage page = new IndexPage();

  /** Consecutive frames of the run. */
  byte[] frames = EMPTY;

  /** The content of one block. */
  byte[] content = EMPTY;

  static CursorBuffers acquireBuffers() {
    CursorBuffers buffers = IDLE_BUFFERS.get().poll();
    return buffers != null ? buffers : new CursorBuffers();
  }

  /** No row of the cursor may be used afterwards. */
  void releaseBuffers() {
    Deque<CursorBuffers> idleBuffers = IDLE_BUFFERS.get();
    if (idleBuffers.size() < MAX_IDLE_COUNT
        && Math.max(frames.length, content.length) <= MAX_IDLE_ARRAY_BYTES) {
      idleBuffers.push(this);
    }
  }
}
