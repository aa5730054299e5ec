/** A closed-loop load driver that runs the workload of {@code baton bench} on other databases. */
@NullMarked
package io.batondb.peers;

import org.jspecify.annotations.NullMarked;
