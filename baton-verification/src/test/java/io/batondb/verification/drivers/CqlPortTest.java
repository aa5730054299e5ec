package io.batondb.verification.drivers;

import com.datastax.oss.driver.api.core.CqlSession;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the cases of the CQL port on one deployment of real processes. */
@Timeout(180)
@Tag("process")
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
}
