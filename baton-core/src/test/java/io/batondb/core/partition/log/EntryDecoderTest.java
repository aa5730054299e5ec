package io.batondb.core.partition.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.node.ServerFixture;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.raft.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryDecoderTest {
  private final ServerFixture server = new ServerFixture();
  private final EntryDecoder decoder = new EntryDecoder(server.shardContext.codecPool());

  private static StreamRecord encodeRecord(long sequence) {
    return StreamRecord.encodeRows(
        0,
        List.of(
            new Batch(
                ProducerId.forName("a"),
                0,
                sequence,
                0,
                1,
                BatchAttributes.NONE,
                RowBlock.EMPTY,
                1)));
  }

  private StreamRecord decodeEntry(long index, long term, StreamRecord record) {
    var entry =
        new LogEntry(index, term, LogEntry.Type.COMMAND, StreamRecord.concatenate(List.of(record)));
    var records = new ArrayList<StreamRecord>();
    decoder.decodeEntries(List.of(entry), decoded -> records.addAll(decoded.getFirst().records()));
    server.scheduler.runTasks();
    assertThat(records).hasSize(1);
    return records.getFirst();
  }

  @Test
  void proposedRecordIsNotDecodedAgain() {
    StreamRecord proposed = encodeRecord(2);
    decoder.addProposal(4, 1, encodeRecord(1));
    decoder.addProposal(5, 1, proposed);

    assertThat(decodeEntry(5, 1, proposed)).isSameAs(proposed);
  }

  @Test
  void entryOfAnotherIndexOrTermIsDecodedFromItsPayload() {
    decoder.addProposal(5, 1, encodeRecord(1));

    assertThat(decodeEntry(4, 1, encodeRecord(7)).getBatches())
        .extracting(Batch::sequence)
        .containsExactly(7L);
    assertThat(decodeEntry(5, 2, encodeRecord(8)).getBatches())
        .extracting(Batch::sequence)
        .containsExactly(8L);
  }
}
