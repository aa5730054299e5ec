package io.batondb.core.metadata;

import java.util.List;

/**
 * A link that pushes this cluster's rows to the Active of another pair, for every table name that
 * both have.
 *
 * @param targetSeeds addresses of servers of the target pair
 */
public record InboundLink(String name, List<String> targetSeeds) {}
