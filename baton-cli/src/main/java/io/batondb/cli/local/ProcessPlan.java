package io.batondb.cli.local;

import java.util.List;

/**
 * One process of a {@link Layout}.
 *
 * @param config the content of its configuration file
 * @param ports every port that it binds, starting with a link's control port or a member's client
 *     port
 */
record ProcessPlan(String name, Site site, ProcessKind kind, Record config, List<Integer> ports) {}
