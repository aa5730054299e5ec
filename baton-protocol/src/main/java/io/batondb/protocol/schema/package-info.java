/** Tables, and the binary encoding of their keys and rows. */
@NullMarked
package io.batondb.protocol.schema;

import org.jspecify.annotations.NullMarked;
