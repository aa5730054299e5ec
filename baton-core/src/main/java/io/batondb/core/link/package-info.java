/** Inbound links, on the side of their source. */
@NullMarked
package io.batondb.core.link;

import org.jspecify.annotations.NullMarked;
