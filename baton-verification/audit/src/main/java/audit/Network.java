package audit;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Loopback proxies between all processes. The argument is a file with the lines {@code SOURCE
 * TARGET LISTEN_PORT TARGET_PORT DELAY_MILLIS}. Each line of standard input lists the directions
 * {@code FROM>TO} whose bytes are held from then on.
 */
final class Network {
  private record Chunk(byte[] bytes, long dueNanos) {}

  private static volatile Set<String> heldDirections = Set.of();

  public static void main(String[] arguments) throws IOException {
    for (String line : Files.readAllLines(Path.of(arguments[0]))) {
      String[] route = line.split(" ", -1);
      var listener =
          new ServerSocket(Integer.parseInt(route[2]), 200, InetAddress.getLoopbackAddress());
      startThread(() -> {
        while (true) {
          Socket source = listener.accept();
          startThread(() -> forwardConnection(source, route));
        }
      });
    }
    System.out.println("listening");
    var input = new Scanner(System.in, StandardCharsets.UTF_8);
    while (input.hasNextLine()) {
      heldDirections = Set.of(input.nextLine().split(" ", -1));
    }
  }

  private static void forwardConnection(Socket source, String[] route) throws Exception {
    String forward = route[0] + ">" + route[1];
    long delayNanos = Long.parseLong(route[4]) * 1_000_000;
    try (source) {
      waitWhileHeld(forward);
      try (var target = dialTarget(route)) {
        Thread reverse =
            startThread(() -> copyBytes(target, source, route[1] + ">" + route[0], delayNanos));
        copyBytes(source, target, forward, delayNanos);
        reverse.join();
      }
    }
  }

  /**
   * A proxy cannot pass a refusal on. ZooKeeper retries one between members, so the proxy does that
   * for it. See journal/audit-final.md.
   */
  private static Socket dialTarget(String[] route) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(route[3]));
      } catch (ConnectException e) {
        if (!route[0].endsWith("-store") || attempt == 5) {
          throw e;
        }
        Thread.sleep(100);
      }
    }
  }

  private static void copyBytes(Socket from, Socket to, String direction, long delayNanos)
      throws Exception {
    BlockingQueue<Chunk> queue = new ArrayBlockingQueue<>(512);
    Thread reader = startThread(() -> readChunks(from, queue, delayNanos));
    try {
      to.setTcpNoDelay(true);
      while (true) {
        Chunk chunk = queue.take();
        Thread.sleep(Duration.ofNanos(chunk.dueNanos() - System.nanoTime()));
        waitWhileHeld(direction);
        if (chunk.bytes().length == 0) {
          to.shutdownOutput();
          return;
        }
        to.getOutputStream().write(chunk.bytes());
      }
    } catch (IOException e) {
      from.close();
      reader.interrupt();
    }
  }

  private static void readChunks(Socket from, BlockingQueue<Chunk> queue, long delayNanos)
      throws InterruptedException {
    byte[] buffer = new byte[32 * 1024];
    try {
      InputStream input = from.getInputStream();
      for (int count = input.read(buffer); count > 0; count = input.read(buffer)) {
        queue.put(new Chunk(Arrays.copyOf(buffer, count), System.nanoTime() + delayNanos));
      }
    } catch (IOException e) {
      // A reset is forwarded as the end of the stream.
    }
    queue.put(new Chunk(new byte[0], System.nanoTime() + delayNanos));
  }

  private static void waitWhileHeld(String direction) throws InterruptedException {
    while (heldDirections.contains(direction)) {
      Thread.sleep(25);
    }
  }

  private interface Task {
    void run() throws Exception;
  }

  private static Thread startThread(Task task) {
    return Thread.startVirtualThread(() -> {
      try {
        task.run();
      } catch (Exception e) {
        // A refused or closed connection ends only its own thread.
      }
    });
  }

  private Network() {}
}
