package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/** A server tells a gateway that a switchover's fence is at most a round of markers away. */
public record FenceNotice() implements Message {}
