package io.batondb.verification.simulation.workload;

import io.batondb.producer.PathChoice;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Creates the workloads of one simulation, each on a machine of its own. They are idle until
 * started.
 */
public final class Workloads {
  private final Deployment deployment;
  private final WorkloadContext pairContext;
  private final WorkloadContext thirdContext;
  private final List<Workload> workloads = new ArrayList<>();
  private PathChoice pathChoice =
      PathChoice.valueOf(System.getProperty("batondb.simulation.pathChoice", "BY_CLUSTER_SIZE"));

  public Workloads(
      Deployment deployment, WorkloadContext pairContext, WorkloadContext thirdContext) {
    this.deployment = deployment;
    this.pairContext = pairContext;
    this.thirdContext = thirdContext;
  }

  /** Sets the path of the clients that are added later. */
  public void setPathChoice(PathChoice choice) {
    pathChoice = choice;
  }

  public List<Workload> getAll() {
    return List.copyOf(workloads);
  }

  public ClientWorkload addClient(String site, Duration timeout) {
    return addWorkload(
        new ClientWorkload(
            pairContext,
            deployment.addClientMachine("client", site),
            WritePath.CLIENT,
            pathChoice,
            timeout));
  }

  /** Adds a client of the third cluster, whose writes reach the pair through the inbound link. */
  public ClientWorkload addInboundClient(Duration timeout) {
    return addWorkload(
        new ClientWorkload(
            thirdContext,
            deployment.addClientMachine("inbound", Deployment.THIRD),
            WritePath.INBOUND,
            pathChoice,
            timeout));
  }

  public NamedProducerWorkload addNamedProducer(String site) {
    return addWorkload(
        new NamedProducerWorkload(pairContext, deployment.addClientMachine("producer", site)));
  }

  public ChurnWorkload addChurn(String site, Duration timeout) {
    return addWorkload(
        new ChurnWorkload(pairContext, deployment.addClientMachine("churn", site), timeout));
  }

  public LoadWorkload addLoader(String site) {
    return addWorkload(new LoadWorkload(pairContext, deployment.addClientMachine("loader", site)));
  }

  public MisroutedWorkload addMisroutedClient(String site) {
    return addWorkload(
        new MisroutedWorkload(pairContext, deployment.addClientMachine("misrouted", site)));
  }

  public Workload addVerifier(String site) {
    return addWorkload(
        new CheckpointWorkload(pairContext, deployment.addClientMachine("verifier", site)));
  }

  private <T extends Workload> T addWorkload(T workload) {
    workloads.add(workload);
    return workload;
  }

  /**
   * Adds and starts workloads on every path and in both sites, and returns their loader.
   *
   * @param timeout how long the client library retries
   * @param meanInterval the time between two requests of one workload
   */
  public LoadWorkload startAllPaths(Duration timeout, Duration meanInterval) {
    EventQueue events = deployment.getEvents();
    List<String> sites = deployment.getPair().getClusters();
    sites.forEach(site -> addClient(site, timeout).start(meanInterval));
    addInboundClient(timeout).start(meanInterval.multipliedBy(2));
    addNamedProducer(events.drawElement(sites)).start(meanInterval);
    addMisroutedClient(events.drawElement(sites)).start(meanInterval.dividedBy(3));
    addVerifier(events.drawElement(sites)).start(meanInterval.multipliedBy(20));
    LoadWorkload loader = addLoader(events.drawElement(sites));
    loader.start(meanInterval.multipliedBy(5));
    return loader;
  }
}
