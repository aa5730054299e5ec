package io.batondb.cli.local;

import java.util.List;

/**
 * One process of a {@link Layout}.
 *
 * @param config the content of its configuration file
 * @param ports every port that it binds; the first accepts connections once the process has started
 */
record ProcessPlan(String name, Site site, ProcessKind kind, Record config, List<Integer> ports) {}
