/**
 * Checks of the guarantees that need the simulator's view of every disk, message and role record.
 * P1 to P9 are the rows of the table in docs/guarantees.md.
 */
@NullMarked
package io.batondb.verification.simulation.check;

import org.jspecify.annotations.NullMarked;
