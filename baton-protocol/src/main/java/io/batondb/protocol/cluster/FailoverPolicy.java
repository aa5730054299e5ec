package io.batondb.protocol.cluster;

import io.batondb.protocol.Message;

/**
 * When the Standby fails over without an operator.
 *
 * <p>Automatic failover shortens a region outage to about {@code silenceMillis} plus one lease. It
 * is off by default because it accepts a loss that waiting for the region might avoid. Turn it on
 * where availability is worth that loss and nobody is on call. See {@code
 * journal/leases-and-failover.md}.
 *
 * @param silenceMillis how long every server of the Active must have been silent, to the Standby
 *     and the role store
 * @param maxLossMillis the longest period of acknowledged writes that may be lost
 */
public record FailoverPolicy(boolean automatic, long silenceMillis, long maxLossMillis)
    implements Message {
  public static final FailoverPolicy MANUAL = new FailoverPolicy(false, 0, 0);
}
