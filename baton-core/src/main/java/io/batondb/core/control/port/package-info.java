/** The interfaces of the role store and the data directory. */
@NullMarked
package io.batondb.core.control.port;

import org.jspecify.annotations.NullMarked;
