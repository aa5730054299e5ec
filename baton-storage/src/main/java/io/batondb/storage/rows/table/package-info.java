/** Writes sorted files in RocksDB's block-based table format. RocksDB reads and compacts them. */
@NullMarked
package io.batondb.storage.rows.table;

import org.jspecify.annotations.NullMarked;
