package io.batondb.verification.simulation.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.port.RowBatch;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.ProducerId;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.history.Writer;
import io.batondb.verification.simulation.storage.StoredRow;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnreportedLossCheckTest {
  private static final RowKey KEY = RowKey.listKeys().getFirst();

  private final History history = new History();
  private final Writer writer = history.createWriter("client", WritePath.CLIENT);
  private final List<StreamRow> rows = new ArrayList<>();

  @ParameterizedTest(name = "epoch={0}")
  @ValueSource(longs = {1, 2})
  void reusedPositionNeedsAReport(long epoch) {
    commitWrite(1, 5);
    Write last = commitWrite(epoch, 5);

    assertThatThrownBy(() -> verifyHistory(last, 5)).hasMessageStartingWith("P3");
    verifyHistory(last, 4);
  }

  @Test
  void outdatedStrongReadNeedsAReport() {
    Write first = commitWrite(1, 5);
    Write last = commitWrite(1, 6);
    history.recordRead(history.getTime(), KEY.getName(), first.getValue(), Consistency.STRONG);

    assertThatThrownBy(() -> verifyHistory(last, 6)).hasMessageStartingWith("P5");
    verifyHistory(last, 5);
  }

  @Test
  void outdatedFinalValueNeedsAReport() {
    Write first = commitWrite(1, 5);
    commitWrite(1, 6);

    assertThatThrownBy(() -> verifyHistory(first, 6)).hasMessageStartingWith("P5");
    verifyHistory(first, 5);
  }

  @Test
  void missingRowOfALoadNeedsAReport() {
    Write first = commitWrite(1, 5);
    Write bulkRow = history.createWriter("load", WritePath.LOAD).beginPut(KEY.getName());
    bulkRow.acknowledgeLoaded(2);
    assertThatThrownBy(() -> verifyHistory(first, 5)).hasMessageStartingWith("P3");

    commitRow(bulkRow, ProducerId.Kind.LOAD, 1, 6);
    assertThatThrownBy(() -> verifyHistory(first, 6)).hasMessageStartingWith("P5");
    verifyHistory(first, 5);
  }

  private Write commitWrite(long epoch, long position) {
    Write write = writer.beginPut(KEY.getName());
    commitRow(write, ProducerId.Kind.CLIENT, epoch, position);
    write.acknowledge(rows.getLast().getReceipt(), null);
    return write;
  }

  private void commitRow(Write write, ProducerId.Kind kind, long epoch, long position) {
    StoredRow encoded =
        StoredRow.parseBatch(RowBatch.copyAt(1, KEY.encodeWrite(write), 0)).getFirst();
    var row = new StoredRow(1, encoded.key(), encoded.value(), rows.size() + 1L, position);
    rows.add(new StreamRow(0, epoch, kind, row, history.getTime()));
  }

  private void verifyHistory(Write finalWrite, long cutPosition) {
    var range = new LossReport.Range(0, cutPosition, 0, 0, 0, false, null, null);
    var report = new LossReport(2, "east", false, null, null, List.of(range), List.of(), List.of());
    new UnreportedLossCheck(rows, List.of(report), history.getWrites())
        .verifyHistory(history, Map.of(KEY.getName(), finalWrite.getValue()));
  }
}
