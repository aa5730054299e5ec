package io.batondb.core.message;

import org.jspecify.annotations.Nullable;

/**
 * A member of the role store, as one server sees it.
 *
 * @param near whether it is in this server's site
 * @param reachable whether it has a session with this server, and reports neither a stalled disk
 *     nor an expired certificate; null while a session is being opened
 */
public record RoleStoreContact(String address, boolean near, @Nullable Boolean reachable) {}
