package io.batondb.core.message;

/** A server's copy of a role store document, as it sends it to a peer. */
public record DocumentCopy(String path, long version, byte[] data) {}
