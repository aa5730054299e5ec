package io.batondb.core.node;

import static io.batondb.core.node.SubscriptionGate.MAX_EARLY_SUBSCRIPTION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SubscriptionGateTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private boolean hasAllLeaders;
  private final SubscriptionGate gate = new SubscriptionGate(scheduler, () -> hasAllLeaders);

  @Test
  void manyClientsWaitForTheFirstLeadersOnly() {
    assertThat(gate.tryEndStart()).isFalse();
    assertThat(gate.isOpen(MAX_EARLY_SUBSCRIPTION_COUNT)).isTrue();
    assertThat(gate.isOpen(MAX_EARLY_SUBSCRIPTION_COUNT + 1)).isFalse();

    hasAllLeaders = true;
    assertThat(gate.tryEndStart()).isTrue();

    hasAllLeaders = false;
    assertThat(gate.tryEndStart()).isFalse();
    assertThat(gate.isOpen(MAX_EARLY_SUBSCRIPTION_COUNT + 1)).isTrue();
  }

  @Test
  void serverWithoutAQuorumAnswersAfterTheTimeout() {
    scheduler.advanceTime(SubscriptionGate.TIMEOUT);

    assertThat(gate.tryEndStart()).isTrue();
    assertThat(gate.isOpen(MAX_EARLY_SUBSCRIPTION_COUNT + 1)).isTrue();
  }
}
