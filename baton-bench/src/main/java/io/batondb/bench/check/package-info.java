/**
 * The benchmark's rows, the record of their acknowledgements, and the checks of reads against that
 * record.
 */
@NullMarked
package io.batondb.bench.check;

import org.jspecify.annotations.NullMarked;
