package io.batondb.verification.drivers;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.batondb.protocol.Address;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes with the Java driver's default settings until its standard input ends. Each worker
 * alternates between plain and conditional inserts, which fail if they are applied twice, and reads
 * some rows back. It prints {@code written WRITER NUMBER} or {@code failed ...} for each. The
 * programs in {@code src/test/drivers} do the same.
 */
final class DriverWriter {
  static final int WORKER_COUNT = 4;

  private static final long INTERVAL_MILLIS = 10;
  private static final String INSERT = "INSERT INTO writes (writer, number) VALUES (?, ?)";

  private final CqlSession session;
  private final PreparedStatement insert;
  private final PreparedStatement claim;
  private final PreparedStatement select;
  private volatile boolean stopping;

  private DriverWriter(CqlSession session) {
    this.session = session;
    insert = session.prepare(INSERT);
    claim = session.prepare(INSERT + " IF NOT EXISTS");
    select = session.prepare("SELECT number FROM writes WHERE writer = ? AND number = ?");
  }

  /** Takes the arguments HOST, PORT and NAME. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (CqlSession session =
        CqlSession.builder()
            .addContactPoint(new Address(arguments[0], Integer.parseInt(arguments[1])).resolve())
            .withLocalDatacenter("datacenter1")
            .withKeyspace("drivers")
            .build()) {
      var writer = new DriverWriter(session);
      List<Thread> workers =
          IntStream.range(0, WORKER_COUNT)
              .mapToObj(index ->
                  Thread.ofPlatform().start(() -> writer.writeRows(arguments[2] + "-" + index)))
              .toList();
      System.in.readAllBytes();
      writer.stopping = true;
      for (Thread worker : workers) {
        worker.join();
      }
    }
  }

  private void writeRows(String writer) {
    for (int number = 0; !stopping; number++) {
      try {
        Thread.sleep(INTERVAL_MILLIS);
        if (!session
            .execute((number % 2 == 0 ? insert : claim).bind(writer, number))
            .wasApplied()) {
          throw new IllegalStateException("the conditional write was not applied");
        }
        if (number % 8 == 0 && session.execute(select.bind(writer, number)).one() == null) {
          throw new IllegalStateException("the row is missing");
        }
        System.out.println("written " + writer + " " + number);
      } catch (RuntimeException | InterruptedException e) {
        System.out.println("failed " + writer + " " + number + " " + e);
      }
    }
  }
}
