package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/** A request that the server answers with an equal message. It detects a silent connection. */
public record Ping() implements Message {}
