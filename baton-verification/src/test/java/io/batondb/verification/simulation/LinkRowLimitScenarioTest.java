package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.LinkFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A row at the size limit grows if the target has a null column before its last value. */
final class LinkRowLimitScenarioTest {
  private static final int FIELD_HEADER_BYTES = 3;

  @Test
  void rowThatExceedsTheLimitInTheTargetStallsTheLinkUntilTheColumnOrderIsEqual() {
    var fixture = new LinkFixture(1);
    var columns = new ArrayList<>(RowKey.SCHEMA.columns());
    columns.addFirst(new Column("note", ColumnType.TEXT));
    fixture.awaitResult(
        fixture
            .target
            .client()
            .createTable(TABLE, new TableSchema(columns, "parcel", List.of("hop"))));
    fixture.createLink();
    String value = "x".repeat(Limits.MAX_ROW_BYTES - FIELD_HEADER_BYTES);
    fixture.expectedValues.put("large", value);

    fixture.awaitResult(
        fixture.source.client().put(TABLE, Map.of("parcel", "large", "hop", 0L, "value", value)));

    fixture.waitForError("above the limit");
    fixture.events.runFor(Duration.ofSeconds(15));
    assertThat(fixture.getStatus().pendingPositions()).isPositive();
    fixture.awaitResult(fixture.target.client().dropTable(TABLE));
    fixture.createTargetTable();
    fixture.verifyTarget();
  }
}
