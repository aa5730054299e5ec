package io.batondb.core.control.disk;

import io.batondb.core.port.ServerLog;

/** Detects a log whose sync neither completes nor fails. */
public final class SyncMonitor {
  /** Counted in samples, so that a pause of this process is not mistaken for a hang. */
  private static final int HANG_SAMPLE_COUNT = 15;

  private final ServerLog log;
  private long durableSequence;
  private int stalledSampleCount;

  public SyncMonitor(ServerLog log) {
    this.log = log;
  }

  /** Runs every 200 ms. */
  public void takeSample() {
    long sequence = log.getDurableSequence();
    stalledSampleCount =
        sequence == durableSequence && log.getPendingBytes() > 0 ? stalledSampleCount + 1 : 0;
    durableSequence = sequence;
  }

  public boolean isHung() {
    return stalledSampleCount >= HANG_SAMPLE_COUNT;
  }
}
