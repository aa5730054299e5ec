/** The time of day that the servers agree on, which no single wall clock can move. */
@NullMarked
package io.batondb.core.control.clock;

import org.jspecify.annotations.NullMarked;
