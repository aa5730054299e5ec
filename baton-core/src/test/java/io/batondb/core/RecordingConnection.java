package io.batondb.core;

import io.batondb.protocol.message.Message;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.security.Caller;
import java.util.ArrayList;
import java.util.List;

/** Keeps what is sent, and reports a send queue of a chosen size. */
public final class RecordingConnection implements Connection {
  long queuedBytes;
  final List<Message> messages = new ArrayList<>();

  @Override
  public void send(Message message) {
    messages.add(message);
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public long getProgressCount() {
    return 0;
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public Caller getCaller() {
    return Caller.UNRESTRICTED;
  }

  @Override
  public void close() {
    throw new AssertionError("unexpected close");
  }
}
