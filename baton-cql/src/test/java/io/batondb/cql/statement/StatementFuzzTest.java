package io.batondb.cql.statement;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Parser;
import io.batondb.cql.syntax.Statement;
import io.batondb.protocol.BatonException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Damaged statements, values and paging states get a short refusal, and never another exception.
 */
class StatementFuzzTest {
  private static final int ROUND_COUNT = Integer.getInteger("batondb.cql.fuzzRoundCount", 200_000);
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT k , v AS x FROM t WHERE k IN ? AND ( c , d ) >= ( ? , 1 ) AND c < 'z' ORDER BY c ASC , d DESC LIMIT ?",
          "SELECT count ( * ) FROM baton . t WHERE ( k = -1 ) AND ( c , d ) IN ? ;",
          "SELECT * FROM t",
          "SELECT * FROM t WHERE k = 1 AND ( c ) > ?",
          "INSERT INTO t ( k , c , d , v , at ) VALUES ( ? , 'a''b' , :d , 0xff , '2027-01-01 10:00Z' ) IF NOT EXISTS",
          "UPDATE t SET v = null , at = ? WHERE k = 1 AND c = $$x$$ AND d = 2 IF v IN ( ? , null ) AND at >= 5",
          "BEGIN UNLOGGED BATCH DELETE v FROM t WHERE k IN ( 1 , 2 ) AND c = ? AND d IN ( ) ; DELETE FROM t WHERE k = 3 AND c > ? APPLY BATCH",
          "CREATE TABLE IF NOT EXISTS u ( a int , \"B\" text , PRIMARY KEY ( ( a ) , \"B\" ) ) WITH CLUSTERING ORDER BY ( a DESC ) AND x = { 'y' : 1.5e3 }",
          "ALTER TABLE t ADD ( e uuid , f date ) /* 5b6962dd-3f90-4c93-8f61-eabfa4a803e2 */",
          "DROP KEYSPACE IF EXISTS k");
  private static final List<String> TOKENS = List.of(String.join(" ", STATEMENTS).split(" ", -1));

  private final Random random = new Random(1);

  @Test
  void everyInputIsBoundOrRefused() {
    int boundCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      String text = drawText();
      try {
        if (Parser.parseStatement(text, "baton") instanceof Statement.Data) {
          PreparedStatement prepared = StatementFixture.prepare(text);
          var values = new ArrayList<ByteBuffer>();
          prepared.getVariables().forEach(_ -> values.add(drawValue()));
          prepared
              .bind(
                  StatementFixture.createOptions(
                      values, Map.of(), random.nextInt(4) == 0 ? drawValue() : null))
              .estimateBytes();
          boundCount++;
        }
      } catch (CqlException | BatonException refusal) {
        assertThat(refusal.getMessage()).hasSizeBetween(10, 1000);
      } catch (RuntimeException failure) {
        throw new AssertionError("round=%d, text=%s".formatted(round, text), failure);
      }
    }
    assertThat(boundCount).isGreaterThan(ROUND_COUNT / 50);
  }

  private String drawText() {
    var tokens =
        new ArrayList<>(List.of(STATEMENTS.get(random.nextInt(STATEMENTS.size())).split(" ", -1)));
    for (int count = random.nextInt(3); count > 0; count--) {
      int index = random.nextInt(tokens.size());
      String other = TOKENS.get(random.nextInt(TOKENS.size()));
      switch (random.nextInt(6)) {
        case 0 -> tokens.set(index, "");
        case 1 -> tokens.add(index, other);
        case 2 -> tokens.set(index, other);
        case 3 -> Collections.swap(tokens, index, random.nextInt(tokens.size()));
        case 4 -> tokens.subList(index + 1, tokens.size()).clear();
        default ->
            tokens.set(
                index,
                new StringBuilder(tokens.get(index))
                    .insert(
                        random.nextInt(tokens.get(index).length() + 1),
                        (char) random.nextInt(random.nextBoolean() ? 0x80 : 0x10000))
                    .toString());
      }
    }
    return String.join(random.nextInt(20) == 0 ? "" : " ", tokens);
  }

  /** Small numbers in 32 bits are also the counts and lengths of lists and tuples. */
  private ByteBuffer drawValue() {
    if (random.nextInt(10) == 0) {
      return random.nextBoolean() ? null : ProtocolConstants.UNSET_VALUE;
    }
    ByteBuffer bytes =
        ByteBuffer.allocate(Integer.BYTES * random.nextInt(random.nextBoolean() ? 3 : 8));
    while (bytes.hasRemaining()) {
      bytes.putInt(random.nextInt(10) == 0 ? random.nextInt() : random.nextInt(-1, 5));
    }
    return bytes.flip().limit(Math.max(0, bytes.limit() - (random.nextInt(10) == 0 ? 1 : 0)));
  }
}
