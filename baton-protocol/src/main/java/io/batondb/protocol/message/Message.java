package io.batondb.protocol.message;

/** An immutable value that travels over a connection. */
public interface Message {}
