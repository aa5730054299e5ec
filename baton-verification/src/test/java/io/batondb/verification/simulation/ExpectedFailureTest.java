package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  void acceptsOnlyTheNamedAssertion() {
    requireFailure(() -> fail("rowCount=1"), "rowCount");

    assertThatThrownBy(() -> requireFailure(() -> null, "rowCount"))
        .hasMessageContaining("remove it if the bug is fixed");
    assertThatThrownBy(() -> requireFailure(() -> fail("epoch=1"), "rowCount"))
        .hasMessageContaining("epoch=1");
    assertThatThrownBy(() ->
            requireFailure(
                () -> {
                  throw new IllegalStateException("rowCount=1");
                },
                "rowCount"))
        .hasMessageContaining("IllegalStateException");
  }
}
