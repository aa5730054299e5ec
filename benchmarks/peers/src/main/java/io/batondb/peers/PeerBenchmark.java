package io.batondb.peers;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Locale;

/** Runs one workload against one running peer and prints one line of figures. */
public final class PeerBenchmark {
  private static final String USAGE =
      "usage: PeerBenchmark batondb-cql|cassandra|postgresql PID_DIRECTORY write|read|bulk CONCURRENCY WARMUP_SECONDS MEASURED_SECONDS";

  private record Options(
      String system,
      Path pidDirectory,
      String workload,
      int concurrency,
      int warmupSeconds,
      int measuredSeconds) {
    static Options parseArguments(String[] arguments) {
      if (arguments.length != 6) {
        throw new IllegalArgumentException("argumentCount=" + arguments.length + "; " + USAGE);
      }
      return new Options(
          arguments[0],
          Path.of(arguments[1]),
          arguments[2],
          Integer.parseInt(arguments[3]),
          Integer.parseInt(arguments[4]),
          Integer.parseInt(arguments[5]));
    }
  }

  private PeerBenchmark() {}

  /**
   * Exits with status 1 after a mismatch or an exception. MEASURED_SECONDS=0 only warms the servers
   * up.
   */
  public static void main(String[] arguments) {
    try {
      Options options = Options.parseArguments(arguments);
      Workload workload = createWorkload(options);
      workload.prepareTable();
      ClosedLoop.runRequests(workload::sendRequest, options.concurrency(), options.warmupSeconds());
      System.exit(options.measuredSeconds() == 0 || measureWorkload(options, workload) ? 0 : 1);
    } catch (Exception exception) {
      exception.printStackTrace();
      System.exit(1);
    }
  }

  private static Workload createWorkload(Options options) throws SQLException {
    Backend backend =
        switch (options.system()) {
          case "cassandra", "batondb-cql" -> new CassandraBackend();
          case "postgresql", "postgresql-pipeline", "postgresql-pooler" ->
              new PostgresqlBackend(options.concurrency());
          default ->
              throw new IllegalArgumentException("system=" + options.system() + "; " + USAGE);
        };
    return switch (options.workload()) {
      case "write" -> new WriteWorkload(backend, /* isBulk= */ false);
      case "bulk" -> new WriteWorkload(backend, /* isBulk= */ true);
      case "read" -> new ReadWorkload(backend);
      default ->
          throw new IllegalArgumentException("workload=" + options.workload() + "; " + USAGE);
    };
  }

  /** Returns whether every checked row was correct. */
  private static boolean measureWorkload(Options options, Workload workload) throws Exception {
    workload.prepareTable();
    long serverStartMicros = ProcessCpu.readServerMicros(options.pidDirectory());
    long clientStartMicros = ProcessCpu.readMicros(ProcessHandle.current());
    ClosedLoop.Result result =
        ClosedLoop.runRequests(
            workload::sendRequest, options.concurrency(), options.measuredSeconds());
    long clientMicros = ProcessCpu.readMicros(ProcessHandle.current()) - clientStartMicros;
    long serverMicros = ProcessCpu.readServerMicros(options.pidDirectory()) - serverStartMicros;
    double operationCount =
        (double) result.latencyMicros().getTotalCount() * workload.getOperationsPerRequest();
    long mismatchCount = workload.countMismatches();
    System.out.printf(
        Locale.ROOT,
        "%s %s/%d per_s=%.0f p50_ms=%.1f p99_ms=%.1f server_us=%.1f client_us=%.1f"
            + " errors=%d mismatches=%d%n",
        options.system(),
        options.workload(),
        options.concurrency(),
        operationCount / result.seconds(),
        result.latencyMicros().getValueAtPercentile(50) / 1e3,
        result.latencyMicros().getValueAtPercentile(99) / 1e3,
        serverMicros / operationCount,
        clientMicros / operationCount,
        result.errorCount(),
        mismatchCount);
    return mismatchCount == 0;
  }
}
