/** Simulated time, machines, processes and network. Everything runs on one thread from one seed. */
@NullMarked
package io.batondb.verification.simulation.runtime;

import org.jspecify.annotations.NullMarked;
