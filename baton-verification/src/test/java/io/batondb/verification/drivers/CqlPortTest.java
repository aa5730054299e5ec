package io.batondb.verification.drivers;

import static io.batondb.verification.drivers.CqlPair.execute;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.batondb.cli.local.Site;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestClassOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the cases of the CQL port on one deployment of real processes. */
@Timeout(180)
@Tag("process")
@TestClassOrder(ClassOrderer.OrderAnnotation.class)
class CqlPortTest {
  private static CqlPair pair;
  private static CqlSession session;

  @BeforeAll
  static void startPair(@TempDir Path directory) throws Exception {
    pair = new CqlPair(directory);
    session = pair.openSession("west-1", CqlPair.OPERATOR);
  }

  @AfterAll
  static void stopPair() throws Exception {
    try (CqlPair _ = pair) {
      if (session != null) {
        session.close();
      }
    }
  }

  @Nested
  class Schemas extends SchemaCases {
    Schemas() {
      super(pair, session);
    }
  }

  @Nested
  class Protocol extends ProtocolCases {
    Protocol() {
      super(pair, session);
    }
  }

  /** Runs last, because it ends the cluster east. */
  @Nested
  @Order(Integer.MAX_VALUE)
  class Failover {
    @Test
    void sessionOfTheSurvivingClusterContinues() throws Exception {
      execute(session, "CREATE TABLE surviving (id int PRIMARY KEY)");
      pair.processes.kill("east-1", "east-store");
      pair.runCommand(
          pair.processes.getClientConfigFile(Site.WEST),
          "failover --to west --accept-data-loss --force");
      execute(session, "INSERT INTO surviving (id) VALUES (1)");
      assertThat(execute(session, "SELECT id FROM surviving")).hasSize(1);
    }
  }
}
