/** The documents that describe a pair of clusters: roles, servers and status. */
@NullMarked
package io.batondb.protocol.cluster;

import org.jspecify.annotations.NullMarked;
