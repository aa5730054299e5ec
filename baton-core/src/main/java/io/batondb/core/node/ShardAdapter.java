package io.batondb.core.node;

import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.partition.DocumentRequests;
import io.batondb.core.partition.ShardLoads;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes a shard's requests to the server's metadata and to the role store. */
record ShardAdapter(MetadataCache metadata, RoleStore roleStore)
    implements ShardLoads, DocumentRequests {
  @Override
  public long raiseClock(long clock) {
    return metadata.getLoadStates().raiseClock(clock);
  }

  @Override
  public long getMaxRowVersion() {
    return metadata.getLoadStates().getChangeLog().maxRowVersion();
  }

  @Override
  public @Nullable LoadRecord findRecord(ProducerId producer) {
    return metadata.getLoadStates().findRecord(producer);
  }

  @Override
  public List<LoadRecord> listOpenedBetween(long startMillis, long endMillis) {
    return metadata.getLoadStates().listOpenedBetween(startMillis, endMillis);
  }

  @Override
  public List<LoadRecord> getOpenLoads() {
    return metadata.getOpenLoads();
  }

  @Override
  public void requireAccepted(Batch chunk) {
    metadata.getLoadStates().requireAccepted(chunk, roleStore);
  }

  @Override
  public boolean isConnected() {
    return roleStore.isConnected();
  }

  @Override
  public void confirmRoleVersion(long version, Consumer<Boolean> onResult) {
    roleStore.commit(
        List.of(new RoleStore.Check(Documents.ROLES, version)),
        outcome -> onResult.accept(outcome == RoleStore.Outcome.COMMITTED));
  }

  @Override
  public void replaceLinks(long expectedVersion, InboundLinks links, Runnable onFinished) {
    roleStore.commit(
        List.of(Documents.put(Documents.LINKS, expectedVersion, links)), _ -> onFinished.run());
  }
}
