package io.batondb.verification.history;

import java.util.ArrayList;
import java.util.List;

/** A thread-safe source of writes that must take effect in the order in which it begins them. */
public final class Writer {
  private final History history;
  private final String name;
  private final WritePath path;
  private final long createdAt;
  private final List<Write> writes = new ArrayList<>();

  Writer(History history, String name, WritePath path) {
    this.history = history;
    this.name = name;
    this.path = path;
    createdAt = history.getTime();
  }

  /** Records a put that is about to be sent. The row must hold {@link Write#getValue}. */
  public Write beginPut(String key) {
    return beginWrite(key, false);
  }

  /** Records a delete that is about to be sent. */
  public Write beginDelete(String key) {
    return beginWrite(key, true);
  }

  private synchronized Write beginWrite(String key, boolean delete) {
    var write = new Write(this, writes.size(), key, delete, history.getTime());
    writes.add(write);
    return write;
  }

  public String getName() {
    return name;
  }

  public WritePath getPath() {
    return path;
  }

  /** Returns the writes in the order in which they began. */
  public synchronized List<Write> getWrites() {
    return List.copyOf(writes);
  }

  History getHistory() {
    return history;
  }

  long getCreatedAt() {
    return createdAt;
  }
}
