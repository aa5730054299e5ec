package io.batondb.bench.load;

/** The four write paths, and reads. */
public enum RequestKind {
  CLIENT,
  HTTP,
  BULK,
  INBOUND,
  READ
}
