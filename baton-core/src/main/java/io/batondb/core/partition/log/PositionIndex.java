package io.batondb.core.partition.log;

import io.batondb.raft.LogEntry;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * A sparse map from stream positions, which both clusters share, to the Raft indexes of this
 * cluster.
 */
final class PositionIndex {
  private static final int SAMPLE_ENTRIES = 32;
  private static final int SAMPLE_BYTES = 256 << 10;
  private static final int MAX_SAMPLES = 1024;

  /** The stream ends at {@code position} after the entry at {@code index}. */
  record Sample(long index, long position) {
    /** Returns the number of entries and rows up to {@code later}, as a measure of their size. */
    long computeDistance(Sample later) {
      return later.index - index + later.position - position;
    }
  }

  /** Ascending, and never empty. The log has every entry after the first sample. */
  private final List<Sample> samples = new ArrayList<>(List.of(new Sample(0, 0)));

  private long bytesSinceSample;
  private boolean truncated;
  private long lastIndex;
  private long lastPosition;

  /** Starts again after the entry at {@code index}, which has replaced the stream. */
  void reset(long index, long position) {
    truncated = false;
    lastIndex = 0;
    samples.clear();
    samples.add(new Sample(index, position));
  }

  boolean isTruncated() {
    return truncated;
  }

  void markTruncated() {
    truncated = true;
  }

  Sample getFirst() {
    return samples.getFirst();
  }

  /**
   * Returns the index of the first sample at or after {@code index}, or of the last sample if there
   * is none.
   */
  long findCeilingIndex(long index) {
    return samples.stream()
        .filter(sample -> sample.index() >= index)
        .findFirst()
        .orElse(samples.getLast())
        .index();
  }

  void addEntry(LogEntry entry, long endPosition) {
    bytesSinceSample += entry.payload().length;
    lastIndex = entry.index();
    lastPosition = endPosition;
    if (bytesSinceSample >= SAMPLE_BYTES
        || lastIndex - samples.getLast().index() >= SAMPLE_ENTRIES) {
      sampleLastEntry();
    }
  }

  /** Lets the last entries of an idle partition be truncated, if {@code index} is among them. */
  void ensureSampleFrom(long index) {
    if (samples.getLast().index() < index && index <= lastIndex) {
      sampleLastEntry();
    }
  }

  private void sampleLastEntry() {
    bytesSinceSample = 0;
    samples.add(new Sample(lastIndex, lastPosition));
    if (samples.size() > MAX_SAMPLES) {
      thinSamples();
    }
  }

  /**
   * Spaces the older samples evenly, which frees about a quarter of the capacity. The log is
   * truncated only at a sample, so the largest gap is the most that a truncation is off by.
   */
  private void thinSamples() {
    List<Sample> older = samples.subList(0, MAX_SAMPLES / 4 * 3);
    long maxDistance = older.getFirst().computeDistance(older.getLast()) / (MAX_SAMPLES / 4);
    var kept = new ArrayList<>(List.of(older.getFirst()));
    for (int index = 1; index < older.size(); index++) {
      if (kept.getLast().computeDistance(samples.get(index + 1)) > maxDistance) {
        kept.add(samples.get(index));
      }
    }
    older.clear();
    samples.addAll(0, kept);
  }

  /**
   * Returns the last sample at or before {@code position}, or the first sample if there is none.
   */
  Sample findFloor(long position) {
    return samples.reversed().stream()
        .filter(sample -> sample.position() <= position)
        .findFirst()
        .orElse(samples.getFirst());
  }

  /**
   * Forgets the samples before the last one at or before {@code index}, and returns that sample's
   * index.
   */
  long truncate(long index) {
    int count = 0;
    while (count + 1 < samples.size() && samples.get(count + 1).index() <= index) {
      count++;
    }
    truncated |= count > 0;
    samples.subList(0, count).clear();
    return samples.getFirst().index();
  }

  void writeTo(ByteBuf output) {
    output.writeInt(samples.size());
    samples.forEach(sample -> output.writeLong(sample.index()).writeLong(sample.position()));
  }

  /**
   * Reads the samples that are not below {@code baseIndex}, since the log may have been truncated
   * after they were checkpointed.
   *
   * @return false if none is left, so that the caller must {@link #reset} the index
   */
  boolean readFrom(ByteBuf input, long baseIndex) {
    samples.clear();
    for (int count = input.readInt(); count > 0; count--) {
      samples.add(new Sample(input.readLong(), input.readLong()));
    }
    truncated = samples.removeIf(sample -> sample.index() < baseIndex);
    return !samples.isEmpty();
  }
}
