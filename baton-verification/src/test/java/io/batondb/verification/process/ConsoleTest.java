package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.Polling;
import io.batondb.cli.local.Site;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Follows role changes in the web console. It leaves screenshots in {@code target}. */
@Tag("browser")
final class ConsoleTest extends ProcessTestBase {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  private Browser browser;

  private void waitForText(String selector, String pattern) throws Exception {
    Polling.waitUntil(
        ProcessDeployment.TIMEOUT,
        () -> Pattern.compile(pattern).matcher(browser.readText(selector)).find());
    assertThat(browser.readText(selector)).as(selector).containsPattern(pattern);
  }

  @Test
  void consoleShowsDrainHistoryLossAndItsOwnOutage() throws Exception {
    browser = deployment.addResource(Browser.open(deployment.getServer("east-1").httpUrl()));
    waitForText("#summary", "Active east Epoch 1");
    waitForText("#history", "no record of a role change");
    waitForText("#throughput .legend", "east: [1-9]");

    lag.build(Site.EAST, Duration.ofSeconds(1));
    long timeoutMillis = ProcessDeployment.TIMEOUT.toMillis();
    var switchover =
        Transition.forSwitchover(
            "console",
            WEST,
            timeoutMillis,
            timeoutMillis,
            true,
            MARKUP,
            System.currentTimeMillis());
    deployment
        .getSession()
        .call(
            new AdminRequest.StartTransition(switchover, 1), AdminRequest.TransitionResponse.class);
    waitForText("#partitions", "of \\d+ drained.* draining [\\d.]+ \\w+ behind");
    waitForText("#clusters h2", "east ActiveToStandby west Standby");
    waitForText("#blockers", Pattern.quote(MARKUP));
    browser.saveScreenshot("console-drain");

    lag.release();
    waitForText("#summary", "Active west Epoch 2");
    waitForText(
        "#history", "switchover to west \\(forced\\) " + Pattern.quote(MARKUP) + " completed 2");

    faults.setLink(Site.EAST, Site.WEST, link -> link.withCut(true));
    waitForText("#summary", "Writes unknown .* Failover unknown");
    waitForText("#blockers", "cluster=west may still accept writes");
    faults.healLinks();
    deployment.waitUntilHealthy();
    commands.run("failover --to east --accept-data-loss --force").requireStatus(ExitStatus.OK);
    waitForText("#loss-reports", "3 west final");
    waitForText("#clusters h2", "east Active west Offline");
    browser.saveScreenshot("console-failover");
    assertThat(browser.findCutSections(390)).isEmpty();
    browser.saveScreenshot("console-narrow");
    assertThat(browser.takeLog())
        .as("browser log without retryable responses")
        .allMatch(line -> line.contains("status of 503"));

    faults.kill("east-1");
    waitForText("#error", "out of date");
  }
}
