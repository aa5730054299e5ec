/**
 * Checks of the guarantees that need the simulator's view of every disk, message and role record.
 */
@NullMarked
package io.batondb.verification.simulation.check;

import org.jspecify.annotations.NullMarked;
