package io.batondb.protocol.cluster;

import io.batondb.protocol.schema.Catalog;

/**
 * The latest role record, topology and catalog that a client or server has seen. Any of them may be
 * stale.
 */
public record PairView(RoleRecord roles, Topology topology, Catalog catalog) {}
