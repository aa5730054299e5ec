/** The row store: Java write buffers in front of RocksDB. See {@code docs/formats/rows.md}. */
@NullMarked
package io.batondb.storage.rows;

import org.jspecify.annotations.NullMarked;
