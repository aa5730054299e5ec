/** The faults of a random run. They know nothing about the workloads. */
@NullMarked
package io.batondb.verification.simulation.fault;

import org.jspecify.annotations.NullMarked;
