package io.batondb.storage.rows;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Keeps {@linkplain IndexPage index pages} in native memory, in slots of one size, and evicts them
 * with the clock algorithm. Thread-safe.
 *
 * <p>Reads take no lock. Each insertion returns a unique handle, which its slot stores as its tag.
 * A reader checks the tag after it has read the slot, and treats a different one as a miss. The
 * files are not mapped instead, because a page fault would delay every safepoint of the JVM.
 */
final class IndexCache implements AutoCloseable {
  /** No page has this handle. */
  static final long NO_HANDLE = 0;

  private static final int SLOT_BITS = 28;
  private static final int SLAB_SLOT_COUNT = 256;

  private final Arena arena = Arena.ofShared();
  private final int slotCount;

  /** Allocated on demand. A handle is published after its slab. */
  private final Slab[] slabs;

  private final Deque<Integer> freeSlots = new ArrayDeque<>();
  private int usedSlotCount;
  private int clockSlot;
  private long insertionCount;

  enum ProbeResult {
    ABSENT,
    POSSIBLE,
    EVICTED
  }

  /** Races on {@code referenced} are harmless. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Slab(MemorySegment memory, AtomicLongArray tags, boolean[] referenced) {
    /** Returns whether the reads of the slot that precede this call were of {@code handle}. */
    boolean validateRead(int index, long handle) {
      VarHandle.acquireFence();
      if (!referenced[index]) {
        referenced[index] = true;
      }
      return tags.get(index) == handle;
    }
  }

  IndexCache(long capacityBytes) {
    slotCount = Math.clamp(capacityBytes / IndexPage.MAX_BYTES, 1, 1 << SLOT_BITS);
    slabs = new Slab[Math.ceilDiv(slotCount, SLAB_SLOT_COUNT)];
  }

  long getCapacityBytes() {
    return (long) slotCount * IndexPage.MAX_BYTES;
  }

  private static int getSlot(long handle) {
    return (int) handle & ((1 << SLOT_BITS) - 1);
  }

  private Slab getSlab(int slot) {
    return slabs[slot / SLAB_SLOT_COUNT];
  }

  private static long getOffset(int slot) {
    return (long) (slot % SLAB_SLOT_COUNT) * IndexPage.MAX_BYTES;
  }

  /** See {@link IndexPage#mayContain}. */
  ProbeResult probeFilter(long handle, int lineCount, long hash, long salt) {
    if (handle == NO_HANDLE) {
      return ProbeResult.EVICTED;
    }
    int slot = getSlot(handle);
    Slab slab = getSlab(slot);
    boolean possible = IndexPage.mayContain(slab.memory(), getOffset(slot), lineCount, hash, salt);
    if (!slab.validateRead(slot % SLAB_SLOT_COUNT, handle)) {
      return ProbeResult.EVICTED;
    }
    return possible ? ProbeResult.POSSIBLE : ProbeResult.ABSENT;
  }

  /** Copies the bytes from {@code start} to {@code end} of a page, or returns false. */
  boolean copyPage(long handle, byte[] target, int start, int end) {
    if (handle == NO_HANDLE) {
      return false;
    }
    int slot = getSlot(handle);
    Slab slab = getSlab(slot);
    MemorySegment.copy(
        slab.memory(), ValueLayout.JAVA_BYTE, getOffset(slot) + start, target, start, end - start);
    return slab.validateRead(slot % SLAB_SLOT_COUNT, handle);
  }

  boolean contains(long handle) {
    int slot = getSlot(handle);
    return handle != NO_HANDLE && getSlab(slot).tags().get(slot % SLAB_SLOT_COUNT) == handle;
  }

  /** Returns whether an insertion would evict nothing. */
  synchronized boolean hasFreeSlot() {
    return usedSlotCount < slotCount || !freeSlots.isEmpty();
  }

  /** Stores {@code source[offset, offset + length)}, and returns its handle. */
  synchronized long insertPage(byte[] source, int offset, int length) {
    int slot = takeSlot();
    Slab slab = getSlab(slot);
    int index = slot % SLAB_SLOT_COUNT;
    slab.tags().set(index, NO_HANDLE);
    VarHandle.storeStoreFence();
    MemorySegment.copy(
        source, offset, slab.memory(), ValueLayout.JAVA_BYTE, getOffset(slot), length);
    long handle = ++insertionCount << SLOT_BITS | slot;
    slab.referenced()[index] = false;
    slab.tags().set(index, handle);
    return handle;
  }

  private int takeSlot() {
    if (!freeSlots.isEmpty()) {
      return freeSlots.pop();
    }
    if (usedSlotCount < slotCount) {
      if (usedSlotCount % SLAB_SLOT_COUNT == 0) {
        slabs[usedSlotCount / SLAB_SLOT_COUNT] =
            new Slab(
                arena.allocate(
                    (long) SLAB_SLOT_COUNT * IndexPage.MAX_BYTES, IndexPage.FILTER_LINE_BYTES),
                new AtomicLongArray(SLAB_SLOT_COUNT),
                new boolean[SLAB_SLOT_COUNT]);
      }
      return usedSlotCount++;
    }
    for (int count = 0; ; count++) {
      clockSlot = (clockSlot + 1) % slotCount;
      boolean[] referenced = getSlab(clockSlot).referenced();
      if (!referenced[clockSlot % SLAB_SLOT_COUNT] || count == slotCount) {
        return clockSlot;
      }
      referenced[clockSlot % SLAB_SLOT_COUNT] = false;
    }
  }

  /** Frees the slot of {@code handle}, unless it has been evicted. */
  synchronized void removePage(long handle) {
    if (contains(handle)) {
      int slot = getSlot(handle);
      getSlab(slot).tags().set(slot % SLAB_SLOT_COUNT, NO_HANDLE);
      freeSlots.push(slot);
    }
  }

  @Override
  public void close() {
    arena.close();
  }
}
