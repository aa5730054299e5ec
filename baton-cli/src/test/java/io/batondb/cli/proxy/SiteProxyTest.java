package io.batondb.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Asserts only lower bounds on time, so that a slow machine cannot fail a test. */
@Timeout(120)
final class SiteProxyTest {
  private static final NetworkConditions DIRECT =
      new NetworkConditions(Duration.ZERO, NetworkConditions.UNLIMITED, false);
  private static final int READ_TIMEOUT_MILLIS = 60_000;
  private static final int SILENCE_MILLIS = 300;
  private static final long MEMORY_BUDGET_BYTES = 4 << 20;

  private record SocketPair(Socket client, Socket server) {}

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Socket> sockets = new ArrayList<>();
  private final SiteProxy proxy = new SiteProxy(DIRECT, 2, MEMORY_BUDGET_BYTES);
  private final ServerSocket target = new ServerSocket(0, 0, SiteProxy.LOOPBACK);
  private final int forwardPort =
      proxy.bindForwardRoute(new ProxyConfig.Route(0, target.getLocalPort()));

  SiteProxyTest() throws IOException {}

  @AfterEach
  void closeResources() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    target.close();
    proxy.close();
    threads.shutdownNow();
  }

  @Test
  void roundTripTakesAtLeastTheConfiguredTime() throws IOException {
    SocketPair pair = openPair(forwardPort);
    proxy.applySettings(DIRECT.withRoundTripTime(Duration.ofMillis(200)));
    long startNanos = System.nanoTime();
    exchangeByte(pair.client, pair.server);
    assertThat(measureSince(startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(100));
    exchangeByte(pair.server, pair.client);
    assertThat(measureSince(startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(200));
  }

  @Test
  void newConnectionPaysForTheHandshake() throws IOException {
    proxy.applySettings(DIRECT.withRoundTripTime(Duration.ofMillis(200)));
    long startNanos = System.nanoTime();
    openPair(forwardPort);
    assertThat(measureSince(startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(300));
  }

  @Test
  void shorterDelayAppliesToDataInFlight() throws IOException {
    SocketPair pair = openPair(forwardPort);
    proxy.applySettings(DIRECT.withRoundTripTime(Duration.ofHours(1)));
    pair.client.getOutputStream().write(7);
    assertSilent(pair.server);
    proxy.applySettings(DIRECT);
    assertThat(pair.server.getInputStream().read()).isEqualTo(7);
  }

  @Test
  void bandwidthIsSharedByAllTrafficOfOneDirection() throws Exception {
    SocketPair forward = openPair(forwardPort);
    SocketPair reverse =
        openPair(proxy.bindReverseRoute(new ProxyConfig.Route(0, target.getLocalPort())));
    proxy.applySettings(DIRECT.withBitsPerSecond(8_000_000));
    long startNanos = System.nanoTime();
    Future<?> requests = startTransfer(forward.client, forward.server, 300_000, 1);
    Future<?> responses = startTransfer(reverse.server, reverse.client, 300_000, 2);
    requests.get();
    responses.get();
    assertThat(measureSince(startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(590));
  }

  @Test
  void smallMessageDoesNotWaitForTheQueuesOfOtherConnections() throws Exception {
    int bulkConnectionCount = 16;
    proxy.applySettings(DIRECT.withBitsPerSecond(800_000));
    SocketPair control = openPair(forwardPort);
    var bulkByteCount = new AtomicLong();
    for (int index = 0; index < bulkConnectionCount; index++) {
      SocketPair bulk = openPair(forwardPort);
      startFlood(bulk.client, new AtomicLong());
      bulk.server.getInputStream().read();
      threads.submit(() -> countReceivedBytes(bulk.server, bulkByteCount));
    }
    long bytesBefore = bulkByteCount.get();
    exchangeByte(control.client, control.server);
    // Each bulk connection has at least 64 KiB queued in the link.
    assertThat(bulkByteCount.get() - bytesBefore).isLessThan(bulkConnectionCount * (32L << 10));
  }

  @Test
  void cutHoldsDataAndCloseUntilHealed() throws IOException {
    SocketPair pair = openPair(forwardPort);
    proxy.applySettings(DIRECT.withCut(true));
    pair.client.getOutputStream().write(new byte[] {1, 2, 3});
    pair.client.close();
    assertSilent(pair.server);
    proxy.applySettings(DIRECT);
    assertThat(pair.server.getInputStream().readAllBytes()).containsExactly(1, 2, 3);
  }

  @Test
  void connectionDuringCutHangsAndAbandonedOneNeverArrives() throws IOException {
    proxy.applySettings(DIRECT.withCut(true));
    Socket abandoned = connectTo(forwardPort);
    abandoned.getOutputStream().write(1);
    abandoned.close();
    Socket waiting = connectTo(forwardPort);
    waiting.getOutputStream().write(2);
    assertSilent(waiting);
    target.setSoTimeout(SILENCE_MILLIS);
    assertThatThrownBy(target::accept).isInstanceOf(SocketTimeoutException.class);
    proxy.applySettings(DIRECT);
    assertThat(acceptConnection().getInputStream().read()).isEqualTo(2);
    target.setSoTimeout(SILENCE_MILLIS);
    assertThatThrownBy(target::accept).isInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void refusedConnectionIsClosedOnlyAfterHealing() throws IOException {
    target.close();
    proxy.applySettings(DIRECT.withCut(true));
    Socket client = connectTo(forwardPort);
    assertSilent(client);
    proxy.applySettings(DIRECT);
    assertThat(client.getInputStream().read()).isEqualTo(-1);
  }

  @ParameterizedTest(name = "cut={0}")
  @ValueSource(booleans = {true, false})
  void senderBlocksWhileNothingIsReceivedAndOthersStillPass(boolean cut) throws Exception {
    SocketPair pair = openPair(forwardPort);
    proxy.applySettings(DIRECT.withCut(cut));
    var sentByteCount = new AtomicLong();
    startFlood(pair.client, sentByteCount);
    long previousCount;
    do {
      previousCount = sentByteCount.get();
      Thread.sleep(SILENCE_MILLIS);
      assertThat(sentByteCount.get()).as("budget plus kernel buffers").isLessThan(32 << 20);
    } while (sentByteCount.get() == 0 || sentByteCount.get() > previousCount);
    proxy.applySettings(DIRECT);
    for (int workerIndex = 0; workerIndex < 2; workerIndex++) {
      SocketPair other = openPair(forwardPort);
      exchangeByte(other.client, other.server);
    }
    pair.server.getInputStream().skipNBytes(previousCount + (32 << 20));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void streamsStayIntactWhileSettingsChange(long seed) throws Exception {
    var random = new Random(seed);
    var transfers = new ArrayList<Future<?>>();
    for (int index = 0; index < 6; index++) {
      SocketPair pair = openPair(forwardPort);
      transfers.add(
          startTransfer(pair.client, pair.server, random.nextInt(6 << 20), random.nextLong()));
      transfers.add(
          startTransfer(pair.server, pair.client, random.nextInt(6 << 20), random.nextLong()));
    }
    while (!transfers.stream().allMatch(Future::isDone)) {
      long bitsPerSecond =
          random.nextInt(5) == 0 ? NetworkConditions.UNLIMITED : 1000L << random.nextInt(20);
      proxy.applySettings(
          new NetworkConditions(
              Duration.ofMillis(random.nextInt(40)), bitsPerSecond, random.nextInt(3) == 0));
      Thread.sleep(random.nextInt(20));
    }
    for (Future<?> transfer : transfers) {
      transfer.get();
    }
  }

  @Test
  void busyPortIsNamed() {
    assertThatThrownBy(
            () -> proxy.bindForwardRoute(new ProxyConfig.Route(forwardPort, target.getLocalPort())))
        .hasMessageContaining("cannot listen on port " + forwardPort);
  }

  private SocketPair openPair(int port) throws IOException {
    return new SocketPair(connectTo(port), acceptConnection());
  }

  private Socket connectTo(int port) throws IOException {
    var socket = new Socket();
    socket.connect(new InetSocketAddress(SiteProxy.LOOPBACK, port));
    return registerSocket(socket);
  }

  private Socket acceptConnection() throws IOException {
    target.setSoTimeout(READ_TIMEOUT_MILLIS);
    return registerSocket(target.accept());
  }

  private Socket registerSocket(Socket socket) throws IOException {
    sockets.add(socket);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    return socket;
  }

  /** Sends random bytes in pieces of random size, and asserts that they arrive. */
  private Future<?> startTransfer(Socket sender, Socket receiver, int byteCount, long seed) {
    var random = new Random(seed);
    var expected = new byte[byteCount];
    random.nextBytes(expected);
    threads.submit(() -> {
      for (int offset = 0; offset < byteCount; ) {
        int length = Math.min(byteCount - offset, 1 << random.nextInt(17));
        sender.getOutputStream().write(expected, offset, length);
        offset += length;
      }
      return null;
    });
    return threads.submit(() ->
        assertThat(Arrays.mismatch(receiver.getInputStream().readNBytes(byteCount), expected))
            .as("offset of the first difference")
            .isEqualTo(-1));
  }

  private void startFlood(Socket sender, AtomicLong sentByteCount) {
    threads.submit(() -> {
      var block = new byte[64 << 10];
      while (true) {
        sender.getOutputStream().write(block);
        sentByteCount.addAndGet(block.length);
      }
    });
  }

  private static long countReceivedBytes(Socket receiver, AtomicLong total) throws IOException {
    var block = new byte[64 << 10];
    for (int length = 0; length >= 0; length = receiver.getInputStream().read(block)) {
      total.addAndGet(length);
    }
    return total.get();
  }

  private static void exchangeByte(Socket sender, Socket receiver) throws IOException {
    sender.getOutputStream().write(42);
    assertThat(receiver.getInputStream().read()).isEqualTo(42);
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(SILENCE_MILLIS);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
  }

  private static Duration measureSince(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
