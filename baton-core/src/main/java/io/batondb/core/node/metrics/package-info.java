/** Plain counters that the owner thread updates, and the copy of them that it hands to the host. */
@NullMarked
package io.batondb.core.node.metrics;

import org.jspecify.annotations.NullMarked;
