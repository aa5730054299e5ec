package io.batondb.core.control.port;

/** The data directory of one server. */
public interface Disk {
  /**
   * Stops this node, sets its log and rows aside, and starts a new node on empty stores. The node
   * may run for a moment longer.
   */
  void quarantineAndRestart(String reason);

  /** Deletes, in the background, whatever has been set aside. */
  void deleteQuarantine();
}
