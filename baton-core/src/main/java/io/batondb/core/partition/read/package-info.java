/** Strong and stale reads of rows and cursors. */
@NullMarked
package io.batondb.core.partition.read;

import org.jspecify.annotations.NullMarked;
