package io.batondb.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * Why a partition's leader appends nothing and answers no strong read.
 *
 * @param roleEpoch the epoch of the leader's role record; no loss report up to it ends the
 *     suspension
 * @param range what a loss report says of the partition if it continues with this cluster's stream
 */
public record SuspensionStatus(State state, long roleEpoch, LossReport.Range range) {
  /** What the partition waits for. */
  public enum State {
    /** The first report of the Standby since the server started, for two seconds at most. */
    AWAITING_STANDBY,
    /** The same without a timeout, after a crash of most replicas. */
    UNCONFIRMED,
    /** A new epoch, after a restart that the other cluster has not confirmed. */
    AWAITING_EPOCH,
    /** The committed records that only the other cluster has. */
    FETCHING,
    /** The loss report and the new epoch that follow a repair. */
    AWAITING_REPORT,
    /** The operator's choice between the streams of the two clusters. */
    FORKED
  }

  /**
   * Returns whether the partition continues if an operator gives up the other cluster's records.
   */
  @JsonIgnore
  public boolean isResolvable() {
    return state == State.FORKED || state == State.FETCHING || state == State.UNCONFIRMED;
  }
}
