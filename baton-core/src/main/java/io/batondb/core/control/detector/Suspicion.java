package io.batondb.core.control.detector;

/** The cause for which a server nominates successors for a peer's leaderships. */
public enum Suspicion {
  /** The connection has closed, and the peer has not responded since. */
  DISCONNECTED,
  /** The peer's current delay exceeds the timeout. */
  UNRESPONSIVE,
  /** The peer's mean delay is a multiple of that of the other peers. */
  SLOW
}
