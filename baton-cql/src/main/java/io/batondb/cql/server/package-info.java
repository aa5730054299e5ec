/** Cassandra's native protocol, version 4: connections, frames and prepared statements. */
@NullMarked
package io.batondb.cql.server;

import org.jspecify.annotations.NullMarked;
