/** The documents in the role store, and a server's copy of them. */
@NullMarked
package io.batondb.core.control.metadata;

import org.jspecify.annotations.NullMarked;
