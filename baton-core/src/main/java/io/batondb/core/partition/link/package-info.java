/** Inbound links, on the side of their source. */
@NullMarked
package io.batondb.core.partition.link;

import org.jspecify.annotations.NullMarked;
