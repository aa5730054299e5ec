package audit;

import audit.Generator.Features;
import io.batondb.client.BatonClient;
import io.batondb.client.BatonClientBuilder;
import io.batondb.client.ChangeOptions;
import io.batondb.client.ChangePage;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.LossStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Scanner;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs the clients and the consumers of the change feed, and writes their history. Standard input
 * takes the commands {@code copy}, {@code stop} and {@code finish}, each of which is echoed when it
 * is done.
 */
final class Recorder {
  interface Worker {
    void runStep() throws Exception;
  }

  record Site(List<String> seeds, Map<String, String> addressMap) {}

  record Settings(
      long seed,
      String historyFile,
      String tlsDirectory,
      int intervalMillis,
      int keysPerStep,
      List<Site> sites,
      Site source,
      List<String> httpUrls,
      List<List<String>> cqlAddresses) {}

  private record Entry(
      String type, String path, Request request, long start, long end, Outcome outcome) {}

  private record FeedError(
      String type, String table, long time, ErrorCode code, String message, boolean restarts) {}

  static final JsonMapper JSON = new JsonMapper();
  private static final List<String> TABLES = List.of("items", "events");

  private final Settings settings;
  private final PrintWriter history;
  private final Queue<Receipt> receipts = new ConcurrentLinkedQueue<>();
  private final List<Thread> workers = new ArrayList<>();
  private final List<Thread> consumers = new ArrayList<>();
  private volatile boolean stopping;
  private volatile boolean finishing;

  private Recorder(Settings settings) throws IOException {
    this.settings = settings;
    history = new PrintWriter(Files.newBufferedWriter(Path.of(settings.historyFile())));
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
      error.printStackTrace(System.err);
      Runtime.getRuntime().halt(1);
    });
    new Recorder(JSON.readValue(Path.of(arguments[0]), Settings.class)).runCommands();
    Runtime.getRuntime().halt(0);
  }

  static long readMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  void recordRequest(String path, Request request, long startMicros, Outcome outcome) {
    writeLine(new Entry("request", path, request, startMicros, readMicros(), outcome));
    if (outcome.receipt() != null && !path.equals("link")) {
      receipts.add(outcome.receipt());
    }
  }

  private void writeLine(Object value) {
    history.println(JSON.writeValueAsString(value));
  }

  private void runCommands() throws Exception {
    startWorkers();
    TABLES.forEach(table -> startConsumer(table, "oldest"));
    var input = new Scanner(System.in, StandardCharsets.UTF_8);
    while (!finishing && input.hasNextLine()) {
      String command = input.nextLine();
      switch (command) {
        case "copy" -> TABLES.forEach(table -> startConsumer(table, "copy"));
        case "stop" -> {
          stopping = true;
          joinThreads(workers);
        }
        default -> {
          finishing = true;
          joinThreads(consumers);
          recordLossStatuses();
        }
      }
      history.flush();
      System.out.println(command);
    }
    history.flush();
  }

  private static void joinThreads(List<Thread> threads) throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void startWorkers() throws Exception {
    for (int i = 0; i < 10; i++) {
      BatonClient client = buildClient(settings.sites().get(i % 2), i < 6 ? 30_000 : 1_500);
      String name = "j" + i;
      client.addLossListener(report ->
          writeLine(
              Map.of(
                  "type",
                  "lossNotice",
                  "client",
                  name,
                  "epoch",
                  report.epoch(),
                  "time",
                  readMicros())));
      for (int thread = 0; thread < 2; thread++) {
        var generator = new Generator(name + "t" + thread, Features.ALL, settings);
        startWorker(new JavaWorker(this, "java", client, generator));
      }
    }
    var sourceGenerator = new Generator("link", Features.PLAIN, settings);
    startWorker(
        new JavaWorker(this, "link", buildClient(settings.source(), 300_000), sourceGenerator));
    SSLContext sslContext = settings.tlsDirectory() == null ? null : createSslContext();
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    HttpClient httpClient = (sslContext == null ? builder : builder.sslContext(sslContext)).build();
    for (int i = 0; i < 4; i++) {
      var generator = new Generator("h" + i, Features.SINGLE_ROW_CONDITIONS, settings);
      startWorker(new HttpWorker(this, httpClient, generator, settings.httpUrls(), "h" + i));
    }
    for (List<String> addresses : settings.cqlAddresses()) {
      List<InetSocketAddress> contactPoints =
          addresses.stream()
              .map(address -> address.split(":", -1))
              .map(parts -> new InetSocketAddress(parts[0], Integer.parseInt(parts[1])))
              .toList();
      var connector = new CqlWorker.Connector(contactPoints, sslContext);
      for (int i = 0; i < 6; i++) {
        var generator = new Generator("c" + workers.size(), Features.ALL, settings);
        startWorker(new CqlWorker(this, connector, generator));
      }
    }
  }

  private void startWorker(Worker worker) {
    workers.add(
        startThread(() -> {
          while (!stopping) {
            worker.runStep();
            Thread.sleep(settings.intervalMillis());
          }
        }));
  }

  private static Thread startThread(Worker body) {
    return Thread.ofPlatform()
        .start(() -> {
          try {
            body.runStep();
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        });
  }

  private void startConsumer(String table, String start) {
    consumers.add(startThread(() -> consumeFeed(table, start)));
  }

  /**
   * After an error, the cursor continues with a client in the other site. The consumer of the copy
   * is slow, and starts again if its cursor has expired.
   */
  private void consumeFeed(String table, String start) throws InterruptedException {
    List<BatonClient> clients =
        settings.sites().stream().map(site -> buildClient(site, 5_000)).toList();
    ChangeOptions options = ChangeOptions.DEFAULT.withStart(start);
    int errorCount = 0;
    while (true) {
      boolean last = finishing;
      ChangePage page;
      try {
        page = clients.get(errorCount % 2).readChanges(table, options);
      } catch (BatonException e) {
        boolean restarts = start.equals("copy") && e.getCode() == ErrorCode.CONFLICT;
        writeLine(
            new FeedError("feedError", table, readMicros(), e.getCode(), e.getMessage(), restarts));
        if (restarts) {
          options = ChangeOptions.DEFAULT.withStart(start);
        }
        if (++errorCount > 500) {
          return;
        }
        Thread.sleep(200);
        continue;
      }
      var changes = page.streamChanges().toList();
      writeLine(Map.of("type", "page", "table", table, "start", start, "changes", changes));
      options = options.withCursor(page.getCursor());
      if (last && page.isCaughtUp() && changes.isEmpty()) {
        return;
      }
      Thread.sleep(start.equals("copy") ? 700 : page.isCaughtUp() ? 100 : 0);
    }
  }

  private void recordLossStatuses() {
    List<LossReport> reports = buildClient(settings.sites().getFirst(), 30_000).getLossReports();
    List<Receipt> lost =
        receipts.stream()
            .filter(r -> reports.stream().anyMatch(x -> x.getLossStatus(r) != LossStatus.NOT_LOST))
            .toList();
    writeLine(Map.of("type", "lostReceipts", "receipts", lost));
  }

  private BatonClient buildClient(Site site, int timeoutMillis) {
    BatonClientBuilder builder =
        BatonClient.builder()
            .seeds(site.seeds())
            .addressMap(site.addressMap())
            .timeout(Duration.ofMillis(timeoutMillis));
    if (settings.tlsDirectory() != null) {
      builder.tlsDirectory(Path.of(settings.tlsDirectory()));
    }
    return builder.build();
  }

  private SSLContext createSslContext() throws IOException, GeneralSecurityException {
    Path directory = Path.of(settings.tlsDirectory());
    String pem = Files.readString(directory.resolve("tls.key")).replaceAll("-----.*-----", "");
    var keySpec = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(pem));
    char[] password = "audit".toCharArray();
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry(
        "client",
        KeyFactory.getInstance("EC").generatePrivate(keySpec),
        password,
        new Certificate[] {readCertificate(directory.resolve("tls.crt"))});
    store.setCertificateEntry("authority", readCertificate(directory.resolve("ca.crt")));
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, password);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }

  private static Certificate readCertificate(Path file)
      throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }
}
