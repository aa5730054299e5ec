/** Production servers on simulated machines. */
@NullMarked
package io.batondb.verification.simulation.cluster;

import org.jspecify.annotations.NullMarked;
