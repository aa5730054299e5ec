package io.batondb.storage.rows;

import java.util.function.Consumer;

/**
 * Counts the references to a resource, and disposes of it with the last one. Only the owner thread
 * uses it.
 */
final class Shared<T> {
  private final T resource;
  private final Consumer<T> disposer;
  private int referenceCount = 1;

  /** The caller holds the first reference. */
  Shared(T resource, Consumer<T> disposer) {
    this.resource = resource;
    this.disposer = disposer;
  }

  T get() {
    return resource;
  }

  void retain() {
    requireReferenced();
    referenceCount++;
  }

  void release() {
    requireReferenced();
    if (--referenceCount == 0) {
      disposer.accept(resource);
    }
  }

  private void requireReferenced() {
    if (referenceCount == 0) {
      throw new IllegalStateException("resource=" + resource + " is already released");
    }
  }
}
