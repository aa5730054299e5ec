/**
 * The part of a server that decides roles, leases, membership and placement. It never calls a
 * shard.
 */
@NullMarked
package io.batondb.core.control;

import org.jspecify.annotations.NullMarked;
