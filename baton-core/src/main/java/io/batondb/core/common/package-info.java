/** The immutable views and the interfaces that the shards and the control of a server share. */
@NullMarked
package io.batondb.core.common;

import org.jspecify.annotations.NullMarked;
