package io.batondb.verification.simulation;

import io.batondb.verification.simulation.fault.Accident;
import io.batondb.verification.simulation.fault.Fault;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs many seeds of {@link RandomScenario} on all cores. The system properties {@code
 * batondb.simulation.firstSeed} and {@code batondb.simulation.seedCount} select them, and {@code
 * batondb.simulation.trace} adds every message to the log of a failure. {@code
 * batondb.simulation.accidents} is {@code all} or a list of {@link Accident} names, of which each
 * seed combines up to three.
 */
public final class SeedRunner {
  private static final int SEEDS_PER_CORE = 32;
  private static final int MIN_SEED_COUNT = 200;
  private static final int MAX_COMBINED_ACCIDENT_COUNT = 3;

  /** The totals of some runs, with the first line of each failure and the whole first failure. */
  public record Summary(
      long seedCount,
      long epochCount,
      long acknowledgedCount,
      long readCount,
      long failoverCount,
      long lostRowCount,
      long traceDigest,
      List<String> failures,
      @Nullable AssertionError firstFailure) {}

  private SeedRunner() {}

  /**
   * Runs the selected seeds, prints each failure as it occurs and then a summary, and exits with
   * status 1 if any seed has failed. Each log line names its seed.
   */
  static void main() {
    System.setProperty("org.slf4j.simpleLogger.log.io.batondb.core", "error");
    System.setProperty("org.slf4j.simpleLogger.showThreadName", "true");
    long startNanos = System.nanoTime();
    Summary summary =
        runSelectedSeeds(readSelectedAccidents(), failure -> failure.printStackTrace(System.out));
    summary.failures().forEach(System.out::println);
    System.out.printf(
        Locale.ROOT,
        "seedCount=%d failedCount=%d epochCount=%d acknowledgedCount=%d readCount=%d failoverCount=%d lostRowCount=%d traceDigest=%d seconds=%.1f%n",
        summary.seedCount(),
        summary.failures().size(),
        summary.epochCount(),
        summary.acknowledgedCount(),
        summary.readCount(),
        summary.failoverCount(),
        summary.lostRowCount(),
        summary.traceDigest(),
        (System.nanoTime() - startNanos) / 1e9);
    System.exit(summary.failures().isEmpty() ? 0 : 1);
  }

  /**
   * Runs the seeds that the system properties select. By default their number grows with the cores.
   */
  public static Summary runSelectedSeeds() {
    return runSelectedSeeds(readSelectedAccidents());
  }

  private static List<Accident> readSelectedAccidents() {
    String names = System.getProperty("batondb.simulation.accidents", "");
    return names.equals("all")
        ? List.of(Accident.values())
        : Arrays.stream(names.split(",", -1))
            .filter(name -> !name.isEmpty())
            .map(Accident::valueOf)
            .toList();
  }

  static Summary runSelectedSeeds(List<Accident> accidents) {
    return runSelectedSeeds(accidents, _ -> {});
  }

  private static Summary runSelectedSeeds(
      List<Accident> accidents, Consumer<AssertionError> failureListener) {
    long firstSeed = Long.getLong("batondb.simulation.firstSeed", 1);
    long seedCount =
        Long.getLong(
            "batondb.simulation.seedCount",
            Math.max(MIN_SEED_COUNT, SEEDS_PER_CORE * Runtime.getRuntime().availableProcessors()));
    return runSeeds(firstSeed, seedCount, seed -> drawAccidents(seed, accidents), failureListener);
  }

  /**
   * Returns the faults of one to three of {@code candidates}, which depend only on {@code seed}.
   */
  static List<Fault> drawAccidents(long seed, List<Accident> candidates) {
    var random = new SplittableRandom(seed);
    var shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    return shuffled.stream()
        .limit(1 + random.nextInt(MAX_COMBINED_ACCIDENT_COUNT))
        .sorted()
        .flatMap(accident -> accident.getFaults().stream())
        .toList();
  }

  static Summary runSeeds(long firstSeed, long seedCount) {
    return runSeeds(firstSeed, seedCount, _ -> List.of());
  }

  static Summary runSeeds(long firstSeed, long seedCount, LongFunction<List<Fault>> getAccidents) {
    return runSeeds(firstSeed, seedCount, getAccidents, _ -> {});
  }

  private static Summary runSeeds(
      long firstSeed,
      long seedCount,
      LongFunction<List<Fault>> getAccidents,
      Consumer<AssertionError> failureListener) {
    var failures = new ConcurrentSkipListMap<Long, String>();
    var firstFailure = new AtomicReference<@Nullable AssertionError>();
    var results = new ConcurrentLinkedQueue<RandomScenario.Result>();
    LongConsumer runSeed =
        seed -> {
          Thread.currentThread().setName("seed-" + seed);
          try {
            results.add(RandomScenario.runSeed(seed, getAccidents.apply(seed)));
          } catch (AssertionError e) {
            failures.put(seed, String.valueOf(e.getMessage()).lines().findFirst().orElseThrow());
            firstFailure.compareAndSet(null, e);
            failureListener.accept(e);
          }
        };
    // A parallel stream would assign large ranges, and leave cores idle at the end of them.
    try (ExecutorService threads =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      CompletableFuture.allOf(
              LongStream.range(firstSeed, firstSeed + seedCount)
                  .mapToObj(seed -> CompletableFuture.runAsync(() -> runSeed.accept(seed), threads))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    }
    return new Summary(
        seedCount,
        results.stream().mapToLong(RandomScenario.Result::finalEpoch).sum(),
        results.stream().mapToLong(RandomScenario.Result::acknowledgedCount).sum(),
        results.stream().mapToLong(RandomScenario.Result::readCount).sum(),
        results.stream().mapToLong(RandomScenario.Result::failoverCount).sum(),
        results.stream().mapToLong(RandomScenario.Result::lostRowCount).sum(),
        results.stream().mapToLong(RandomScenario.Result::traceDigest).sum(),
        List.copyOf(failures.values()),
        firstFailure.get());
  }
}
