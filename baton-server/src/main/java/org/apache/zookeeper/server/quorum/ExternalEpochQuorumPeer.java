package org.apache.zookeeper.server.quorum;

import java.io.IOException;
import org.jspecify.annotations.NullMarked;

/**
 * A ZooKeeper member whose subclass stores the epochs. ZooKeeper's epoch files have no checksum,
 * and cannot change together with the log. It is in ZooKeeper's package because it needs
 * package-private members.
 */
@NullMarked
public abstract class ExternalEpochQuorumPeer extends QuorumPeer {
  protected ExternalEpochQuorumPeer() throws IOException {}

  @Override
  public abstract long getAcceptedEpoch();

  @Override
  public abstract long getCurrentEpoch();

  @Override
  public abstract void setAcceptedEpoch(long epoch);

  @Override
  public abstract void setCurrentEpoch(long epoch);

  /** ZooKeeper would create the epoch files again whenever it loads its database. */
  @Override
  final void writeLongToFile(String name, long value) {}
}
