/** The interfaces of the write-ahead log, the row store and the compression threads. */
@NullMarked
package io.batondb.core.port;

import org.jspecify.annotations.NullMarked;
