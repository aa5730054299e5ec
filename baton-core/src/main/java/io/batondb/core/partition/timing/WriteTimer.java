package io.batondb.core.partition.timing;

import io.batondb.protocol.WriteStage;
import io.batondb.protocol.message.ServerTimes;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of one leader's pending writes into stages, without an object per write.
 *
 * <p>Writes complete in order, so all of them wait for whatever the oldest entry waits for. The
 * timer sums the partition's time in each stage, and a write's share is the growth of those sums
 * between its admission and its response. See journal/write-stages.md.
 */
public final class WriteTimer {
  static final List<WriteStage> STAGES =
      List.copyOf(EnumSet.range(WriteStage.SERVER_BUSY, WriteStage.APPLY));

  private static final long MIN_REPORTED_NANOS = Duration.ofMillis(50).toNanos();
  private static final int STAGE_COUNT = STAGES.size();

  /** The sums at the admission, and then {@link ServerTimes#priorStallMicros} in nanoseconds. */
  private static final int SLOT_LENGTH = STAGE_COUNT + 1;

  private static final int MAX_IDLE_LENGTH = 256 * SLOT_LENGTH;

  private final StageMetrics metrics;
  private final int leaderId;
  private final IntSupplier findFollowerId;
  private final long[] stageNanos = new long[STAGE_COUNT];

  /** A queue with one slot per pending write, from {@link #headOffset} to {@link #tailOffset}. */
  private long[] slots = new long[0];

  private int headOffset;
  private int tailOffset;
  private WriteStage stage = WriteStage.HELD;
  private long updatedAtNanos;
  private long stalledNanos;
  private boolean sampleDue;

  /** {@code findFollowerId} supplies {@link ServerTimes#followerId}. */
  public WriteTimer(StageMetrics metrics, int leaderId, IntSupplier findFollowerId) {
    this.leaderId = leaderId;
    this.metrics = metrics;
    this.findFollowerId = findFollowerId;
  }

  /** Records that the partition waits for {@code nextStage} from {@code nowNanos} on. */
  public void enterStage(WriteStage nextStage, long nowNanos) {
    advanceTo(nowNanos);
    stage = nextStage;
    sampleDue = true;
  }

  private void advanceTo(long nowNanos) {
    if (nowNanos > updatedAtNanos) {
      long stallNanos = metrics.stalls.getStalledNanos(nowNanos) - stalledNanos;
      stageNanos[getIndex(WriteStage.SERVER_BUSY)] += stallNanos;
      stageNanos[getIndex(stage)] += nowNanos - updatedAtNanos - stallNanos;
      stalledNanos += stallNanos;
      updatedAtNanos = nowNanos;
    }
  }

  /**
   * Adds a write that has waited {@code queuedNanos} for the owner thread before {@code
   * arrivedAtNanos}.
   */
  public void addWrite(long queuedNanos, long arrivedAtNanos, long admittedAtNanos) {
    advanceTo(admittedAtNanos);
    if (stage == WriteStage.HELD) {
      stage = WriteStage.ENCODE;
    }
    if (tailOffset == slots.length) {
      compactSlots();
    }
    System.arraycopy(stageNanos, 0, slots, tailOffset, STAGE_COUNT);
    slots[tailOffset + getIndex(WriteStage.SERVER_BUSY)] -= queuedNanos;
    slots[tailOffset + getIndex(WriteStage.HELD)] -= admittedAtNanos - arrivedAtNanos;
    slots[tailOffset + STAGE_COUNT] =
        metrics.stalls.getRecentStallNanos(arrivedAtNanos - queuedNanos);
    tailOffset += SLOT_LENGTH;
  }

  /** Frees the queue if no write is pending. */
  public void releaseIfIdle() {
    if (tailOffset == 0 && slots.length > 0) {
      slots = new long[0];
    }
  }

  /** Moves the queue to the start of an array that it fills at most by half. */
  private void compactSlots() {
    int length = tailOffset - headOffset;
    long[] target = 2 * length < slots.length ? slots : new long[2 * slots.length + SLOT_LENGTH];
    System.arraycopy(slots, headOffset, target, 0, length);
    slots = target;
    headOffset = 0;
    tailOffset = length;
  }

  /**
   * Removes the oldest write, and returns its times up to the last {@link #enterStage} if it was
   * slow. The histograms get the first of the writes that end together, which has waited longest.
   */
  public @Nullable ServerTimes removeWrite() {
    long priorStallNanos = slots[headOffset + STAGE_COUNT];
    long totalNanos = priorStallNanos;
    for (int index = 0; index < STAGE_COUNT; index++) {
      long nanos = stageNanos[index] - slots[headOffset + index];
      totalNanos += nanos;
      if (sampleDue) {
        metrics.recordWriteStage(STAGES.get(index), nanos);
      }
    }
    if (sampleDue) {
      metrics.getWriteWindow().recordLatency(totalNanos - priorStallNanos);
    }
    sampleDue = false;
    ServerTimes times = totalNanos < MIN_REPORTED_NANOS ? null : createTimes(priorStallNanos);
    headOffset += SLOT_LENGTH;
    if (headOffset == tailOffset) {
      headOffset = 0;
      tailOffset = 0;
      if (slots.length > MAX_IDLE_LENGTH) {
        slots = new long[MAX_IDLE_LENGTH];
      }
    }
    return times;
  }

  private ServerTimes createTimes(long priorStallNanos) {
    return new ServerTimes(
        getOldestMicros(WriteStage.SERVER_BUSY),
        getOldestMicros(WriteStage.HELD),
        getOldestMicros(WriteStage.ENCODE),
        getOldestMicros(WriteStage.FSYNC),
        getOldestMicros(WriteStage.QUORUM),
        getOldestMicros(WriteStage.APPLY),
        toMicros(priorStallNanos),
        findFollowerId.getAsInt(),
        leaderId);
  }

  private int getOldestMicros(WriteStage timedStage) {
    int index = getIndex(timedStage);
    return toMicros(stageNanos[index] - slots[headOffset + index]);
  }

  private static int toMicros(long nanos) {
    return Math.clamp(nanos / 1000, 0, Integer.MAX_VALUE);
  }

  private static int getIndex(WriteStage stage) {
    return stage.ordinal() - WriteStage.SERVER_BUSY.ordinal();
  }
}
