/** Connects the control and the shard of one server, and dispatches its messages. */
@NullMarked
package io.batondb.core.node;

import org.jspecify.annotations.NullMarked;
