package io.batondb.verification.simulation.operator;

import io.batondb.protocol.Release;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;

/**
 * Restarts the servers in the next release, some in the old one again, and tries to finalize the
 * upgrade at any time.
 */
public final class RandomUpgrade {
  private final Deployment deployment;
  private final Operator operator;
  private final EventQueue events;
  private final Deque<SimulatedServer> oldServers;
  private boolean stopped;

  public RandomUpgrade(Operator operator, Deployment deployment) {
    this.operator = operator;
    this.deployment = deployment;
    events = deployment.getEvents();
    var servers = new ArrayList<>(deployment.getServers());
    Collections.shuffle(servers, events.getRandom());
    oldServers = new ArrayDeque<>(servers);
  }

  public void start() {
    events.schedule(
        events.drawDuration(100, 2000),
        () -> {
          if (!stopped) {
            runStep();
            start();
          }
        });
  }

  private void runStep() {
    if (oldServers.size() <= 1) {
      var _ = operator.finalizeUpgrade(SimulatedServer.NEXT_RELEASE.maxLevel());
    }
    if (events.drawChance(0.15)) {
      SimulatedServer server = events.drawElement(deployment.getServers());
      restartAs(server, Release.CURRENT);
      oldServers.add(server);
    } else if (!oldServers.isEmpty()) {
      restartAs(oldServers.remove(), SimulatedServer.NEXT_RELEASE);
    }
  }

  /** A server that a fault has stopped stays down. */
  private void restartAs(SimulatedServer server, Release release) {
    events.logEvent("install %s on %s".formatted(release.describe(), server));
    server.installRelease(release);
    if (server.findNode() != null) {
      server.kill();
      server.start();
    }
  }

  public void stop() {
    stopped = true;
  }
}
