/** The threads that compress and decompress records. */
@NullMarked
package io.batondb.server.codec;

import org.jspecify.annotations.NullMarked;
