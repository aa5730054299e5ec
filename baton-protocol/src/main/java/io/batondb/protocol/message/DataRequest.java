package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/**
 * A request that may fill a frame, because its bulk is rows or keys, which do not grow when they
 * are decoded.
 */
public interface DataRequest extends Message {}
