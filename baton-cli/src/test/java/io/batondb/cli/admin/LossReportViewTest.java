package io.batondb.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.schema.Catalog;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LossReportViewTest {
  private static final Catalog CATALOG = new Catalog("pair", 1, 1, List.of());
  private static final LossReport REPORT =
      new LossReport(
          3,
          "east",
          false,
          null,
          null,
          List.of(
              LossReport.Range.forUnaffected(0),
              new LossReport.Range(1, 20, 0, 20, 0, false, null, 777L)),
          List.of(),
          List.of());

  @Test
  void textHasEveryBoundOfTheRule() {
    var range = new LossReport.Range(0, 20, 0, 20, 0, false, null, 777L, null, 30L, 15L, 1L);
    var report = new LossReport(2, "east", false, null, null, List.of(range), List.of(), List.of());

    assertThat(new LossReportView(report, CATALOG, List.of()).formatText())
        .contains(
            "CUT EPOCH",
            "777",
            "no cut version up to position 15",
            "up to position 30 may have survived");
  }

  @Test
  void unaffectedPartitionIsCalledSafeOnlyWithoutAnotherReport() {
    var view = new LossReportView(REPORT, CATALOG, List.of(2L));

    assertThat(view.formatText()).doesNotContain("lost nothing").contains("epochs [2]");
    assertThat(view.toJson().get("otherReportEpochs")).hasToString("[2]");
    assertThat(new LossReportView(REPORT, CATALOG, List.of()).formatText())
        .contains("The other partitions have lost nothing.");
  }
}
