package io.batondb.core.common;

/** Keeps the {@link DiskIdentity} of a running server. */
public interface IdentityStore {
  DiskIdentity getIdentity();

  /** Replaces the identity at once. It is durable before every later write to the log. */
  void updateIdentity(DiskIdentity next, Runnable onDurable);
}
