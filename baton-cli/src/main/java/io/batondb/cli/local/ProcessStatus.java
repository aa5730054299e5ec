package io.batondb.cli.local;

import io.batondb.cli.proxy.NetworkConditions;
import org.jspecify.annotations.Nullable;

/**
 * One process of a local deployment.
 *
 * @param site for a link, the first of its two sites
 * @param pid null unless the process is running
 * @param running also true while the process is paused
 * @param address a server's binary protocol or a role store member's client address; null for a
 *     link
 * @param httpUrl null unless the process is a server
 * @param cqlAddress null unless the process is a server with CQL
 * @param link null unless the process is a link
 */
public record ProcessStatus(
    String name,
    Site site,
    ProcessKind kind,
    @Nullable Long pid,
    boolean running,
    boolean paused,
    @Nullable String address,
    @Nullable String httpUrl,
    @Nullable String cqlAddress,
    String dataDirectory,
    String logFile,
    @Nullable NetworkConditions link) {}
