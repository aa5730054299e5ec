/** Messages and connections between the servers of a pair. */
@NullMarked
package io.batondb.core.peer;

import org.jspecify.annotations.NullMarked;
