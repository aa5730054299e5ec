/** The {@code bench} and {@code demo} commands, and the division of a run among processes. */
@NullMarked
package io.batondb.bench;

import org.jspecify.annotations.NullMarked;
