/** The binary encoding of messages. See docs/formats/wire.md. */
@NullMarked
package io.batondb.protocol.wire;

import org.jspecify.annotations.NullMarked;
