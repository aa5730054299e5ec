package io.batondb.bench;

import io.batondb.bench.load.Workload;
import io.batondb.cli.Durations;
import io.batondb.protocol.BatonException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/**
 * The options of {@code bench} that describe the load. With a rate of {@code max}, the default of
 * every other rate is 0.
 */
final class WorkloadOptions {
  private static final int DEFAULT_PRELOAD_ROW_COUNT = 1 << 18;
  private static final Duration MIN_TTL = Duration.ofSeconds(5);
  private static final Duration MAX_TTL = Duration.ofHours(10);

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Separate clients, each with its own connections. Default: 40.")
  int clientCount = 40;

  @Option(
      names = "--rate",
      paramLabel = "R|max",
      converter = RateConverter.class,
      description = "Single-row client writes per second. Default: 2000.")
  @Nullable Double clientRate;

  @Option(
      names = "--bulk-rate",
      paramLabel = "R|max",
      converter = RateConverter.class,
      description = "Bulk rows per second. Default: 670.")
  @Nullable Double bulkRate;

  @Option(
      names = "--inbound-rate",
      paramLabel = "R|max",
      converter = RateConverter.class,
      description = "Rows per second to the third cluster. Default: 330 if there is one.")
  @Nullable Double inboundRate;

  @Option(
      names = "--http-rate",
      paramLabel = "R|max",
      converter = RateConverter.class,
      description = "Single-row HTTP writes per second. Default: 0.")
  @Nullable Double httpRate;

  @Option(
      names = "--read-rate",
      paramLabel = "R|max",
      converter = RateConverter.class,
      description = "Strong look-ups of a parcel's history per second. Default: 200.")
  @Nullable Double readRate;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "Requests in flight for --rate max and --read-rate max. Default: 2048.")
  int concurrency = 2048;

  @Option(
      names = "--preload",
      paramLabel = "ROWS",
      description =
          "Rows to write first. Default: 262144 if there are look-ups but no client writes.")
  @Nullable Integer preloadRowCount;

  @Option(
      names = "--hot-parcels",
      paramLabel = "N",
      description = "The number of hot parcels. Default: 10, or 100 with a rate of max.")
  @Nullable Integer hotParcelCount;

  @Option(
      names = "--hot-percent",
      paramLabel = "P",
      description = "Client requests for the scans of hot parcels. Default: 5.")
  int hotPercent = 5;

  @Option(
      names = "--shared-percent",
      paramLabel = "P",
      description =
          "Client requests for keys that clients overwrite and delete. Default: 2, or 0 with a rate of max.")
  @Nullable Integer sharedPercent;

  @Option(
      names = "--ttl",
      paramLabel = "DURATION",
      converter = Durations.Positive.class,
      description =
          "Runs in a steady state: rows expire after this time, which a parcel's scans span. Default: never.")
  @Nullable Duration ttl;

  @Option(
      names = "--unknown-percent",
      paramLabel = "P",
      description = "Look-ups of parcels that have no rows. Default: 10 with --ttl, otherwise 0.")
  @Nullable Integer unknownPercent;

  /** Parses a rate per second, or {@code max}. */
  static final class RateConverter implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      if (text.equals("max")) {
        return Workload.MAX_RATE;
      }
      if (!text.matches("\\d{1,9}(\\.\\d{1,3})?")) {
        throw new TypeConversionException(
            "'%s' is not a rate; expected a number from 0 to 999999999, or max".formatted(text));
      }
      return Double.valueOf(text);
    }
  }

  /** Returns the workload, or throws a {@link BatonException} that names the invalid option. */
  Workload createWorkload(boolean hasThirdCluster) {
    boolean closedLoop =
        Arrays.asList(clientRate, bulkRate, inboundRate, httpRate, readRate)
            .contains(Workload.MAX_RATE);
    double defaultScale = closedLoop ? 0 : 1;
    double writes = Objects.requireNonNullElse(clientRate, 2000 * defaultScale);
    double reads = Objects.requireNonNullElse(readRate, 200 * defaultScale);
    double inboundRows =
        Objects.requireNonNullElse(inboundRate, hasThirdCluster ? 330 * defaultScale : 0);
    if (inboundRows > 0 && !hasThirdCluster) {
      throw BatonException.invalid(
          "--inbound-rate needs --third-config FILE, or third.yaml beside the client configuration");
    }
    var keyMix =
        new Workload.KeyMix(
            requireRange(
                "--hot-parcels",
                Objects.requireNonNullElse(hotParcelCount, closedLoop ? 100 : 10),
                1,
                1_000_000),
            requireRange("--hot-percent", hotPercent, 0, 100),
            requireRange(
                "--shared-percent",
                Objects.requireNonNullElse(
                    sharedPercent, closedLoop ? 0 : Math.min(2, 100 - hotPercent)),
                0,
                100 - hotPercent),
            requireRange(
                "--unknown-percent",
                Objects.requireNonNullElse(unknownPercent, ttl == null ? 0 : 10),
                0,
                100));
    validateTtl();
    return new Workload(
        requireRange("--clients", clientCount, 1, 1_000_000),
        writes,
        Objects.requireNonNullElse(bulkRate, 670 * defaultScale),
        inboundRows,
        Objects.requireNonNullElse(httpRate, 0.0),
        reads,
        requireRange("--concurrency", concurrency, 1, 1_000_000),
        requireRange(
            "--preload",
            Objects.requireNonNullElse(
                preloadRowCount, writes == 0 && reads > 0 ? DEFAULT_PRELOAD_ROW_COUNT : 0),
            0,
            1_000_000_000),
        keyMix,
        ttl);
  }

  private void validateTtl() {
    if (ttl == null) {
      return;
    }
    if (ttl.compareTo(MIN_TTL) < 0 || ttl.compareTo(MAX_TTL) > 0) {
      throw BatonException.invalid(
          "--ttl %s must be from %s to %s",
          Durations.format(ttl), Durations.format(MIN_TTL), Durations.format(MAX_TTL));
    }
    if (Arrays.asList(clientRate, bulkRate, inboundRate, httpRate).contains(Workload.MAX_RATE)) {
      throw BatonException.invalid(
          "--ttl spaces a parcel's scans by the write rates, so none of those can be max");
    }
  }

  static int requireRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw BatonException.invalid("%s %d must be from %d to %d", option, value, min, max);
    }
    return value;
  }
}
