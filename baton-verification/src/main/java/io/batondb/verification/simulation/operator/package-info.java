/** The commands of an operator. */
@NullMarked
package io.batondb.verification.simulation.operator;

import org.jspecify.annotations.NullMarked;
