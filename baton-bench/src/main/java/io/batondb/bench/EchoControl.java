package io.batondb.bench;

import io.batondb.bench.load.EchoClients;
import io.batondb.bench.load.Measurement;
import io.batondb.bench.load.Timeline;
import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.DurationFormat;
import io.batondb.protocol.Json;
import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.server.command.Failures;
import io.batondb.transport.NettyRuntime;
import io.batondb.transport.TransportSecurity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The control for {@code bench}: its connections, messages, pacing and TLS, without replication or
 * storage.
 */
@Command(
    name = "echo-control",
    showDefaultValues = true,
    description =
        "Sends writes to echo servers and prints their latency as JSON, or runs such a server.")
public final class EchoControl implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final WriteResponse RESPONSE = new WriteResponse(new Receipt(1, 0, 1, 1), false);

  static final ConnectionListener RESPONDER =
      new ConnectionListener() {
        @Override
        public void onMessage(Connection connection, Message message) {
          if (message instanceof Envelope request) {
            connection.send(new Envelope(request.requestId(), RESPONSE));
          }
        }

        @Override
        public void onClose(Connection connection) {}
      };

  /**
   * {@code histogram} is that of a {@link Measurement}, so that the results of several machines can
   * be added.
   */
  record Report(
      long requestCount, Percentiles latencyMillis, long maxOwnDelayMillis, String histogram) {}

  @Parameters(arity = "1..*", paramLabel = "HOST:PORT", description = "The echo servers.")
  private List<String> addresses = new ArrayList<>();

  @Option(names = "--listen", description = "Run a server on the addresses.")
  private boolean listen;

  @Option(names = "--clients", description = "Clients, each with a connection to every server.")
  private int clientCount = 40;

  @Option(names = "--rate", description = "Requests per second of this process.")
  private int rate = 2000;

  @Option(names = "--threads", description = "The clients' event loops, or the server's I/O loops.")
  private int threadCount = 2;

  @Option(
      names = "--warmup",
      defaultValue = "10s",
      description = "The time before the measurement.")
  private Duration warmup = Duration.ZERO;

  @Option(names = "--duration", defaultValue = "20s", description = "The time of the measurement.")
  private Duration duration = Duration.ZERO;

  @Option(
      names = "--tls-directory",
      description = "A client's certificate, or a server's with --listen.")
  private @Nullable Path tlsDirectory;

  public static void main(String[] arguments) {
    System.exit(createCommandLine(new EchoControl()).execute(arguments));
  }

  static CommandLine createCommandLine(EchoControl control) {
    return new CommandLine(control)
        .registerConverter(Duration.class, DurationFormat::parse)
        .setExecutionExceptionHandler((exception, commandLine, _) -> {
          commandLine.getErr().println("echo-control: " + Failures.describe(exception));
          return 1;
        });
  }

  @Override
  public Integer call() throws InterruptedException {
    if (listen) {
      try (NettyRuntime runtime = createRuntime(threadCount)) {
        for (String address : addresses) {
          runtime.getSecurity().requireAllowed("address", Address.parse("address", address));
          runtime.listen(address, RESPONDER);
        }
        runtime.getOwnerLoop().terminationFuture().await();
      }
    } else {
      System.out.println(Json.MAPPER.writeValueAsString(runClients()));
    }
    return 0;
  }

  private NettyRuntime createRuntime(int ioThreadCount) {
    return NettyRuntime.create(
        "echo",
        MessageCodec.CLIENT,
        ioThreadCount,
        Map.of(),
        TransportSecurity.create(tlsDirectory, false));
  }

  Report runClients() {
    if (rate < 1 || threadCount < 1 || clientCount < threadCount) {
      throw BatonException.invalid(
          "--rate=%d and --threads=%d must be positive, and --clients=%d at least --threads",
          rate, threadCount, clientCount);
    }
    var runtimes = new ArrayList<NettyRuntime>();
    try {
      var groups = new ArrayList<EchoClients>();
      for (int index = 0; index < threadCount; index++) {
        runtimes.add(createRuntime(0));
        groups.add(
            new EchoClients(runtimes.getLast(), addresses, (clientCount + index) / threadCount));
      }
      awaitAll(groups.stream().map(EchoClients::connectClients).toList(), TIMEOUT);
      return measureLatency(groups);
    } finally {
      runtimes.forEach(NettyRuntime::close);
    }
  }

  private Report measureLatency(List<EchoClients> groups) {
    var timeline =
        Timeline.create(System.currentTimeMillis(), warmup, duration, warmup.dividedBy(2));
    var results =
        groups.stream()
            .map(group -> group.startRequests(timeline, (double) rate / threadCount))
            .toList();
    Measurement total =
        awaitAll(results, TIMEOUT.plus(warmup).plus(duration)).stream()
            .reduce(Measurement.EMPTY, Measurement::merge);
    var latencies = total.decodeHistogram();
    long starvedNanos = groups.stream().mapToLong(EchoClients::getMaxStarvedNanos).max().orElse(0);
    return new Report(
        latencies.getTotalCount(),
        Percentiles.fromMicros(latencies),
        starvedNanos / 1_000_000,
        total.histogram());
  }

  private static <T> List<T> awaitAll(List<CompletableFuture<T>> futures, Duration timeout) {
    return futures.stream()
        .map(future -> future.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).join())
        .toList();
  }
}
