/** The load generator of one process: a writer for each path, and their pacing and measurement. */
@NullMarked
package io.batondb.bench.load;

import org.jspecify.annotations.NullMarked;
