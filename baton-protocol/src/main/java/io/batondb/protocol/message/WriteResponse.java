package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;

/**
 * Says that a write is committed.
 *
 * @param receipt for a duplicate, the original's receipt; its position and version are 0 if the
 *     producer had confirmed it or it has left the producer's window
 */
public record WriteResponse(Receipt receipt, boolean duplicate) implements Message {}
