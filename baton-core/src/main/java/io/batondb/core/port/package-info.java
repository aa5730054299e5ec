/** The interfaces through which the core reaches disks and the role store. */
@NullMarked
package io.batondb.core.port;

import org.jspecify.annotations.NullMarked;
