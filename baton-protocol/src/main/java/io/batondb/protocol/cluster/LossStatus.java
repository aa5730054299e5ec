package io.batondb.protocol.cluster;

/** What loss reports say about an acknowledged write. Of several reports, the highest counts. */
public enum LossStatus {
  NOT_LOST,

  /**
   * The receipt cannot tell, after a fork, a repair or the retirement of a report. Writing the row
   * again could replace a later write that has survived.
   */
  MAY_BE_LOST,

  LOST
}
