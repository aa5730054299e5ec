package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.RowBlock;
import org.junit.jupiter.api.Test;

class ResponseQueueTest {
  private static final int ROW_BYTES = 1 << 20;

  /** A sender's pipelines learn of congestion from this estimate. */
  @Test
  void estimateOfAWriteIncludesItsRows() {
    var producer = new ProducerId(ProducerId.Kind.INBOUND, 1, 2);
    var rows = new RowBlock(new byte[ROW_BYTES], 0, ROW_BYTES, 1);
    var write =
        new WriteRequest(0, 1, 1, new Batch(producer, 0, 1, 0, 1, BatchAttributes.NONE, rows, 1));

    assertThat(ResponseQueue.estimateBytes(new Envelope(1, write))).isGreaterThan(ROW_BYTES);
    assertThat(ResponseQueue.estimateBytes(new Envelope(1, new RelayRequest(false, false, write))))
        .isGreaterThan(ROW_BYTES);
  }
}
