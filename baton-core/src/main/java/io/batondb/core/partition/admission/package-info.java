/** The one gate into the stream of a partition, and the acknowledgements. */
@NullMarked
package io.batondb.core.partition.admission;

import org.jspecify.annotations.NullMarked;
