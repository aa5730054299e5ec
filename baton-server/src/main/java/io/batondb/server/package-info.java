/** A storage server: the core wired to threads, sockets, disks and the role store. */
@NullMarked
package io.batondb.server;

import org.jspecify.annotations.NullMarked;
