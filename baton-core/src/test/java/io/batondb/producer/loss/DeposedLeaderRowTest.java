package io.batondb.producer.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import org.junit.jupiter.api.Test;

/** After a recovery, a deposed leader exports rows that a later leader had replaced. */
class DeposedLeaderRowTest {
  private static final long VERSION = 1_800_000_000_000_000L;
  private static final byte[] KEY = {0, 1, 'k'};

  private final LostRow acknowledged = createRow(10, VERSION + 500_000);

  @Test
  void earlierRowAtAHigherPositionDoesNotWin() {
    var range =
        new LossReport.Range(0, 5, 1, 5, 1, false, null, null, null, Long.MAX_VALUE, null, null);

    assertThat(LostKey.outranks(createRow(11, VERSION), acknowledged, range)).isFalse();
  }

  @Test
  void earlierRowAtTheSamePositionDoesNotReplaceTheExportedOne() {
    assertThat(getExportVersion(createRow(10, VERSION))).isLessThan(getExportVersion(acknowledged));
  }

  private static LostRow createRow(long position, long version) {
    return new LostRow(1, ProducerId.Kind.CLIENT, position, version, KEY, null, null, 0, null);
  }

  private static long getExportVersion(LostRow row) {
    var block = new RowBlock.Builder();
    row.addTo(block);
    RowBlock.Reader reader = block.build().createReader();
    reader.advance();
    return reader.getVersion(RowBlock.NO_VERSION);
  }
}
