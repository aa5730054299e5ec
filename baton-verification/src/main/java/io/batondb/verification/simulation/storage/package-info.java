/** Simulated disks, and the simulated log store, row store and role store. */
@NullMarked
package io.batondb.verification.simulation.storage;

import org.jspecify.annotations.NullMarked;
