/** The identity of a server's disk, and the detection of one that is old or empty. */
@NullMarked
package io.batondb.core.control.disk;

import org.jspecify.annotations.NullMarked;
