package io.batondb.verification.simulation.fault;

import io.batondb.producer.Destination;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ChangeProbe;
import io.batondb.verification.simulation.workload.LinkPauseProbe;
import io.batondb.verification.simulation.workload.LoadOrderWorkload;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Changes of the catalog, of loads and of links that race with a cut, and loads behind one. */
public final class CatalogAccidents {
  public static final List<Fault> ALL =
      List.of(
          CatalogAccidents::changeBehindCut,
          CatalogAccidents::changeBehindCut,
          CatalogAccidents::pauseLinkBehindCut,
          CatalogAccidents::loadBehindBlockedStream,
          CatalogAccidents::failOverDuringLoads);

  private CatalogAccidents() {}

  /** A cut that begins with the end of a future, unless it has been healed by then. */
  private static final class DeferredCut implements Scheduler.Cancellable {
    private Scheduler.Cancellable cut = () -> {};
    private boolean healed;

    DeferredCut(Deployment deployment, PathFilter paths, CompletableFuture<?> start) {
      var _ = start.thenRun(() -> cut = healed ? cut : deployment.getNetwork().block(paths));
    }

    @Override
    public void cancel() {
      healed = true;
      cut.cancel();
    }
  }

  private static Fault.Injection changeBehindCut(Deployment deployment) {
    EventQueue events = deployment.getEvents();
    SimulatedPair pair = Targets.drawPair(deployment);
    ChangeProbe.Change change = events.drawElement(List.of(ChangeProbe.Change.values()));
    String adminCluster = events.drawElement(pair.getClusters());
    var probe = new ChangeProbe(deployment, pair, change, adminCluster);
    Targets.Path path = drawCut(deployment, pair);
    var cut = new DeferredCut(deployment, path.filter(), probe.prepareChange());
    var _ = probe.startChange(events.drawChance(0.3));
    return new Fault.Injection(
        "%s through cluster=%s, and block %s".formatted(change, adminCluster, path.name()), cut);
  }

  private static Fault.Injection pauseLinkBehindCut(Deployment deployment) {
    var probe = new LinkPauseProbe(deployment);
    Targets.Path path = drawControlCut(deployment, deployment.getThirdCluster());
    var cut = new DeferredCut(deployment, path.filter(), probe.prepareChange());
    var _ = probe.startChange(Destination.ANY_SERVER);
    return new Fault.Injection("pause the link, and block " + path.name(), cut);
  }

  private static Fault.Injection loadBehindBlockedStream(Deployment deployment) {
    new LoadOrderWorkload(deployment);
    var started = new CompletableFuture<Boolean>();
    EventQueue events = deployment.getEvents();
    events.schedule(events.drawDuration(200, 6000), () -> started.complete(true));
    return new Fault.Injection(
        "start loads, and block the stream lane",
        new DeferredCut(
            deployment, deployment.selectReplicationLink().restrictToLane(Lane.STREAM), started));
  }

  /** Loses the last chunks of loads that never resume, so that only a replay restores them. */
  private static Fault.Injection failOverDuringLoads(Deployment deployment) {
    var workload = new LoadOrderWorkload(deployment);
    EventQueue events = deployment.getEvents();
    int keptChunkCount = events.getRandom().nextInt(1, 4);
    var cut =
        new DeferredCut(
            deployment,
            deployment.selectReplicationLink().restrictToLane(Lane.STREAM),
            workload.waitForChunks(keptChunkCount + 1));
    Machine machine = deployment.addClientMachine("operator", "office");
    var operator =
        new Operator(
            deployment.getPair(), machine, new History(events::getNanoTime), machine.getName());
    var _ =
        workload
            .waitForChunks(keptChunkCount + events.getRandom().nextInt(2, 4))
            .thenRun(() -> {
              if (!cut.healed) {
                var _ = workload.stop();
                var _ = operator.startFailover(true);
              }
            });
    return new Fault.Injection(
        "start loads, block the stream lane, and fail over",
        () -> {
          cut.cancel();
          machine.killProcess();
        });
  }

  private static Targets.Path drawCut(Deployment deployment, SimulatedPair pair) {
    String owner = pair.getRoles().getOwner();
    return deployment
        .getEvents()
        .drawElement(
            List.of(
                new Targets.Path("site " + owner, PathFilter.around(Deployment.selectSite(owner))),
                new Targets.Path("the replication link", deployment.selectReplicationLink()),
                drawControlCut(deployment, pair)));
  }

  /** The server keeps its Raft groups and its clients, but hears of no change. */
  private static Targets.Path drawControlCut(Deployment deployment, SimulatedPair pair) {
    SimulatedServer server =
        deployment.getEvents().drawElement(pair.getServers(pair.getRoles().getOwner()));
    Machine machine = server.getMachine();
    return new Targets.Path(
        "the control lane of " + server,
        PathFilter.around(machine::equals).restrictToLane(Lane.CONTROL));
  }
}
