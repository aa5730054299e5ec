/** Which servers hold which replicas, and how that changes. */
@NullMarked
package io.batondb.core.placement;

import org.jspecify.annotations.NullMarked;
