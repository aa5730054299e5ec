/** Pure functions that create and change a topology. */
@NullMarked
package io.batondb.core.control.topology;

import org.jspecify.annotations.NullMarked;
