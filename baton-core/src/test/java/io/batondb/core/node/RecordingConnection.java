package io.batondb.core.node;

import io.batondb.protocol.Caller;
import io.batondb.protocol.Message;
import io.batondb.protocol.runtime.Connection;
import java.util.ArrayList;
import java.util.List;

/** Keeps what is sent, and reports a send queue of a chosen size. */
public final class RecordingConnection implements Connection {
  long queuedBytes;
  Caller caller = Caller.UNRESTRICTED;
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
    return caller;
  }

  @Override
  public void close() {
    throw new AssertionError("unexpected close");
  }
}
