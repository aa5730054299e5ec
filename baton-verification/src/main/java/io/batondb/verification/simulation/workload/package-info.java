/** The writers and readers of a simulation. They record their requests and answers in a history. */
@NullMarked
package io.batondb.verification.simulation.workload;

import org.jspecify.annotations.NullMarked;
