/** The messages between producers or readers and a server. */
@NullMarked
package io.batondb.protocol.message;

import org.jspecify.annotations.NullMarked;
