package io.batondb.core.control.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.AdminAction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ActionLogTest {
  @ParameterizedTest(name = "detailLength={0}")
  @ValueSource(ints = {0, 100_000})
  void keepsTheLatestActionsWithinBothBounds(int detailLength) {
    String detail = "é".repeat(detailLength);
    List<AdminAction> actions =
        IntStream.range(0, 3000)
            .mapToObj(index -> new AdminAction(index, "operator", "table drop", "scans", detail))
            .toList();
    ActionLog log = new ActionLog(List.of(), false).appendActions(actions);
    assertThat(log.actions())
        .hasSizeBetween(300, Limits.RETAINED_ACTION_COUNT)
        .endsWith(actions.getLast());
    assertThat(log.truncated()).isTrue();
    assertThat(Json.encode(log)).hasSizeLessThanOrEqualTo(192 << 10);
  }
}
