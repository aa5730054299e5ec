/** One replica of a partition, and how it answers writes and reads. */
@NullMarked
package io.batondb.core.partition;

import org.jspecify.annotations.NullMarked;
