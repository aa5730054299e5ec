package io.batondb.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import java.util.Collections;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private final MemoryBudget budget = MemoryBudget.forHeap(256 << 20);

  private static void assertRefused(ErrorCode expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            BatonException.class, refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
  }

  @Test
  void largestRequestExcludesOtherLargeOnesButNotSmallOnes() {
    MemoryBudget.Reservation largest = budget.createReservation();
    largest.ensureBytes(104 << 20);
    assertRefused(ErrorCode.TOO_LARGE, () -> largest.addBytes(1));
    assertRefused(ErrorCode.OVERLOADED, () -> budget.createReservation().ensureBytes(1 << 20));
    budget.createReservation().ensureBytes(5000);
    largest.setBytes(0);
    assertThat(budget.getUsedBytes()).isEqualTo(5000);
  }

  @Test
  void admittedRequestGrowsAlthoughUploadsFillTheBudget() {
    MemoryBudget.Reservation admitted = budget.createReservation();
    admitted.ensureBytes(8 << 20);
    budget.createReservation().ensureBytes(48 << 20);
    assertRefused(ErrorCode.OVERLOADED, () -> budget.createReservation().ensureBytes(1 << 20));
    admitted.ensureBytes(50 << 20);
  }

  @Test
  void responseIsRefusedBeforeItIsEncodedWhole() {
    budget.createReservation().ensureBytes(50 << 20);
    var body = Map.of("rows", Collections.nCopies(1 << 20, "\u0001".repeat(1 << 20)));
    assertRefused(
        ErrorCode.OVERLOADED, () -> Response.encodeWithin(budget.createReservation(), body));
  }
}
