/**
 * The producer side of bulk loads, without I/O. Chunk {@code n} has sequence {@code n + 1} and
 * advances every partition. Chunk 0 is empty, and raises every partition's clock to the load's row
 * version.
 */
@NullMarked
package io.batondb.producer.load;

import org.jspecify.annotations.NullMarked;
