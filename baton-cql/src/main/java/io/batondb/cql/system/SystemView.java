package io.batondb.cql.system;

import io.batondb.cql.discovery.PeerList;
import io.batondb.protocol.schema.Catalog;

/** What the system tables show to one connection. */
public record SystemView(String pairName, Catalog catalog, PeerList peers) {}
