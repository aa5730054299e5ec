package io.batondb.verification.simulation.runtime;

import io.batondb.protocol.runtime.Lane;
import java.util.function.Predicate;

/** Selects the traffic that a network condition applies to. */
@FunctionalInterface
public interface PathFilter {
  boolean matches(Machine source, Machine destination, Lane lane);

  /** Selects one direction between two groups of machines. */
  static PathFilter fromTo(Predicate<Machine> sources, Predicate<Machine> destinations) {
    return (source, destination, _) -> sources.test(source) && destinations.test(destination);
  }

  /** Selects both directions between two groups of machines. */
  static PathFilter between(Predicate<Machine> first, Predicate<Machine> second) {
    return (source, destination, _) ->
        (first.test(source) && second.test(destination))
            || (second.test(source) && first.test(destination));
  }

  /** Selects all traffic into and out of a group of machines. */
  static PathFilter around(Predicate<Machine> group) {
    return between(group, group.negate());
  }

  /** CLIENT also selects GATEWAY, and STREAM also selects COPY. */
  default PathFilter restrictToLane(Lane selectedLane) {
    return (source, destination, lane) ->
        (lane == selectedLane
                || (selectedLane == Lane.CLIENT && lane.isClient())
                || (selectedLane == Lane.STREAM && lane == Lane.COPY))
            && matches(source, destination, lane);
  }
}
