/** Decides when replicas and leaderships move. */
@NullMarked
package io.batondb.core.control.placement;

import org.jspecify.annotations.NullMarked;
