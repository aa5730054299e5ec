package io.batondb.bench.load;

import io.batondb.protocol.BatonException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The requests of one kind, in a form that JSON can carry and that can be merged.
 *
 * @param count the rows or reads that succeeded during the measurement
 * @param histogram the latencies in microseconds, as a compressed HdrHistogram in Base64
 * @param maxMicrosBySlot the longest latency of the requests that were due in each {@link
 *     #SLOT_NANOS} of the measurement
 */
public record Measurement(long count, String histogram, List<Long> maxMicrosBySlot) {
  static final long SLOT_NANOS = Duration.ofMillis(100).toNanos();
  public static final Measurement EMPTY = forCount(0);

  static Measurement forCount(long count) {
    return new Measurement(count, encodeHistogram(createHistogram()), List.of());
  }

  public static Histogram createHistogram() {
    return new Histogram(3);
  }

  public static String encodeHistogram(Histogram values) {
    ByteBuffer buffer = ByteBuffer.allocate(values.getNeededByteBufferCapacity() + 64);
    int byteCount = values.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), byteCount));
  }

  public Histogram decodeHistogram() {
    try {
      return Histogram.fromString(histogram);
    } catch (DataFormatException exception) {
      throw BatonException.invalid("malformed histogram: %s", exception.getMessage());
    }
  }

  public Measurement merge(Measurement other) {
    Histogram values = createHistogram();
    values.add(decodeHistogram());
    values.add(other.decodeHistogram());
    return new Measurement(
        count + other.count,
        encodeHistogram(values),
        IntStream.range(0, Math.max(maxMicrosBySlot.size(), other.maxMicrosBySlot.size()))
            .mapToObj(slot -> Math.max(getMaxMicros(slot), other.getMaxMicros(slot)))
            .toList());
  }

  /**
   * Returns the longest latency of the requests that were due between two offsets into the
   * measurement.
   */
  public long findMaxMicros(long fromNanos, long toNanos) {
    return IntStream.rangeClosed((int) (fromNanos / SLOT_NANOS), (int) (toNanos / SLOT_NANOS))
        .mapToLong(this::getMaxMicros)
        .max()
        .orElse(0);
  }

  private long getMaxMicros(int slot) {
    return slot < maxMicrosBySlot.size() ? maxMicrosBySlot.get(slot) : 0;
  }
}
