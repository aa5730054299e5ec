package io.batondb.verification.simulation.fault;

import java.util.List;

/** A family of faults in which a clock, a disk or an operator errs, and does not merely stop. */
public enum Accident {
  CATALOG(CatalogAccidents.ALL),
  CLOCK(ClockFaults.ALL),
  DISK(DiskAccidents.ALL),
  MAJORITY_LOSS(MajorityLosses.ALL),
  OPERATOR(OperatorErrors.ALL),
  ROLLBACK(ClusterBackup.FAULTS),
  BIT_FLIP(DamageFaults.ALL);

  @SuppressWarnings("ImmutableEnumChecker") // An unmodifiable list of stateless functions.
  private final List<Fault> faults;

  Accident(List<Fault> faults) {
    this.faults = List.copyOf(faults);
  }

  public List<Fault> getFaults() {
    return faults;
  }
}
