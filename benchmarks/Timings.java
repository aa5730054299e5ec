import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Prints the rows of the table of benchmarks/interfaces. */
record Timings(String prefix, int repeatCount) {
  /** {@code run} gets the index of the repetition, and must return {@code rowCount}. */
  void measureRows(String name, int rowCount, IntToLongFunction run) {
    var millis = new double[repeatCount];
    for (int index = 0; index < repeatCount; index++) {
      long startNanos = System.nanoTime();
      long actualCount = run.applyAsLong(index);
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
      if (actualCount != rowCount) {
        throw new AssertionError("%s: rowCount=%d, expected %d".formatted(name, actualCount, rowCount));
      }
    }
    Arrays.sort(millis);
    double median = millis[repeatCount / 2];
    IO.println("| %s, %s | %,.0f | %,.0f-%,.0f | %,.0f |".formatted(prefix, name, median, millis[0], millis[repeatCount - 1], rowCount * 1e3 / median));
  }
}
