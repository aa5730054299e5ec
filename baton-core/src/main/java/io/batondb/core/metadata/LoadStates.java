package io.batondb.core.metadata;

import io.batondb.core.port.RoleStore;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a server knows of each load.
 *
 * <p>The record of an ended load is final, whatever its source. The record of an open load may be
 * stale, and counts only if the server has seen every change of the {@link LoadChangeLog} since the
 * log or a role store transaction showed the load open.
 */
public final class LoadStates {
  private static final long OPEN_RECORD_VERSION = 1;

  private final Map<ProducerId, LoadRecord> records = new HashMap<>();
  private final Map<String, LoadRecord> openLoadsByPath = new TreeMap<>();
  private final Set<ProducerId> confirmedOpenLoads = new HashSet<>();
  private final Set<ProducerId> pendingConfirmations = new HashSet<>();
  private LoadChangeLog changeLog = LoadChangeLog.createEmpty("");
  private long gapCount;

  void offerRecord(LoadRecord load) {
    ProducerId producer = getProducer(load);
    LoadRecord known = records.get(producer);
    if (known != null && known.hasEnded()) {
      return;
    }
    records.put(producer, load);
    if (load.hasEnded()) {
      openLoadsByPath.remove(getPath(load));
      confirmedOpenLoads.remove(producer);
    } else {
      openLoadsByPath.put(getPath(load), load);
    }
  }

  void offerChangeLog(LoadChangeLog next) {
    if (next.version() <= changeLog.version()) {
      return;
    }
    if (!next.isContinuationOf(changeLog)) {
      gapCount++;
      confirmedOpenLoads.clear();
    }
    changeLog = next;
    next.recentChanges().forEach(this::confirmRecord);
  }

  private void confirmRecord(LoadRecord load) {
    offerRecord(load);
    if (openLoadsByPath.containsKey(getPath(load))) {
      confirmedOpenLoads.add(getProducer(load));
    }
  }

  public LoadChangeLog getChangeLog() {
    return changeLog;
  }

  /**
   * Returns a partition's {@code clock}, raised above the version of every load that has opened.
   * The stream may lack such a load: its chunks are not sent yet, or a failover has lost them.
   */
  public long raiseClock(long clock) {
    // A lost write is replayed one version lower, and must still outrank the load then.
    return Math.max(clock, changeLog.maxRowVersion() + 1);
  }

  public @Nullable LoadRecord findRecord(ProducerId producer) {
    return records.get(producer);
  }

  Collection<LoadRecord> getOpenLoads() {
    return openLoadsByPath.values();
  }

  /**
   * Requires that the load of {@code chunk} takes it.
   *
   * @throws BatonException CONFLICT if the load has ended without the chunk; UNAVAILABLE if its
   *     state is not known yet, which {@code store} is then asked for
   */
  public void requireAccepted(Batch chunk, RoleStore store) {
    if (confirmedOpenLoads.contains(chunk.producer())) {
      return;
    }
    LoadRecord load = records.get(chunk.producer());
    if (load != null && load.hasEnded()) {
      load.requireAccepted(chunk.previous());
      return;
    }
    if (load != null && pendingConfirmations.add(chunk.producer())) {
      requestConfirmation(load, store);
    }
    throw new BatonException(
        ErrorCode.UNAVAILABLE,
        "the role store has not confirmed to this server that the load of %s is open"
            .formatted(chunk.producer()));
  }

  private void requestConfirmation(LoadRecord load, RoleStore store) {
    long initialGapCount = gapCount;
    store.commit(
        List.of(new RoleStore.Check(getPath(load), OPEN_RECORD_VERSION)),
        outcome -> {
          pendingConfirmations.remove(getProducer(load));
          if (outcome == RoleStore.Outcome.COMMITTED && gapCount == initialGapCount) {
            confirmRecord(load);
          } else if (outcome == RoleStore.Outcome.CONFLICT) {
            store.read(getPath(load), this::offerDocument);
          }
        });
  }

  private void offerDocument(RoleStore.@Nullable Document document) {
    if (document != null && document.version() > 0) {
      offerRecord(Json.decode(document.data(), LoadRecord.class));
    }
  }

  private static ProducerId getProducer(LoadRecord load) {
    return ProducerId.forLoad(load.tableId(), load.loadId());
  }

  private static String getPath(LoadRecord load) {
    return Documents.getLoadPath(load.tableId(), load.loadId());
  }
}
