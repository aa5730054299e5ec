package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/**
 * Tells a subscribed client that the server has the catalog of {@code version}. A client that lacks
 * it repeats its {@link Subscribe} on one connection. As a response, it stands for that catalog.
 */
public record CatalogNotice(long version) implements Message {}
