package io.batondb.core.control.metadata;

import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.LoadChangeLog;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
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
  private final NavigableMap<String, LoadRecord> openLoadsByPath = new TreeMap<>();
  private final Set<LoadRecord> endedLoads =
      new TreeSet<>(
          Comparator.<LoadRecord>comparingLong(
                  load -> Math.max(load.openedAtMillis(), load.endedAtMillis()))
              .thenComparingInt(LoadRecord::tableId)
              .thenComparing(LoadRecord::loadId));
  private final Set<ProducerId> confirmedOpenLoads = new HashSet<>();
  private final Set<ProducerId> pendingConfirmations = new HashSet<>();
  private final RetiredLoadsCache retiredLoads = new RetiredLoadsCache();
  private LoadChangeLog changeLog = LoadChangeLog.createEmpty("");
  private long gapCount;
  private String recheckedPath = "";

  void offerRecord(LoadRecord load) {
    ProducerId producer = getProducer(load);
    LoadRecord known = records.get(producer);
    if (known != null && known.hasEnded()) {
      return;
    }
    records.put(producer, load);
    if (load.hasEnded()) {
      endedLoads.add(load);
      openLoadsByPath.remove(getPath(load));
      confirmedOpenLoads.remove(producer);
    } else {
      openLoadsByPath.put(getPath(load), load);
    }
  }

  /** Drops a load whose record the role store has deleted. */
  void forgetLoad(LoadRecord load) {
    LoadRecord known = records.remove(getProducer(load));
    if (known != null) {
      endedLoads.remove(known);
      openLoadsByPath.remove(getPath(known));
      confirmedOpenLoads.remove(getProducer(known));
      if (known.hasEnded()) {
        retiredLoads.addLoad(getProducer(known));
      }
    }
  }

  public RetiredLoadsCache getRetiredLoads() {
    return retiredLoads;
  }

  /** After a gap, this server may never have seen a load end that has been retired since. */
  void refreshRetiredLoads(RoleStore store) {
    if (endedLoads.size() >= Limits.RETAINED_ENDED_LOAD_COUNT) {
      retiredLoads.refreshNextShard(store);
    }
  }

  /** Returns the ended loads beyond the retained ones, and the open loads of dropped tables. */
  List<LoadRecord> listRetirable(IntPredicate isDropped, int limit) {
    return Stream.concat(
            endedLoads.stream()
                .limit(Math.max(0, endedLoads.size() - Limits.RETAINED_ENDED_LOAD_COUNT)),
            getOpenLoads().stream().filter(load -> isDropped.test(load.tableId())))
        .limit(limit)
        .toList();
  }

  /**
   * Checks the open loads in turn. One may have ended and been retired while this server was cut
   * off, and no notification tells it so.
   */
  void recheckOpenLoad(RoleStore store) {
    if (gapCount == 0) {
      return;
    }
    Map.Entry<String, LoadRecord> next = openLoadsByPath.higherEntry(recheckedPath);
    recheckedPath = next == null ? "" : next.getKey();
    if (next != null
        && !confirmedOpenLoads.contains(getProducer(next.getValue()))
        && pendingConfirmations.add(getProducer(next.getValue()))) {
      requestConfirmation(next.getValue(), store);
    }
  }

  public int countOpenLoads() {
    return openLoadsByPath.size();
  }

  public int countEndedLoads() {
    return endedLoads.size();
  }

  void offerChangeLog(LoadChangeLog next) {
    if (next.version() <= changeLog.version()) {
      return;
    }
    if (!next.isContinuationOf(changeLog)) {
      gapCount++;
      confirmedOpenLoads.clear();
      // A starting server gets every shard from its watch.
      if (changeLog.version() > 0) {
        retiredLoads.startRefresh();
      }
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

  /** Returns the record of a load that has ended, or is confirmed to be open, else null. */
  public @Nullable LoadRecord findConfirmedRecord(ProducerId producer) {
    LoadRecord load = records.get(producer);
    return load != null && (load.hasEnded() || confirmedOpenLoads.contains(producer)) ? load : null;
  }

  /** Returns the loads that opened from {@code startMillis} and before {@code endMillis}. */
  public List<LoadRecord> listOpenedBetween(long startMillis, long endMillis) {
    return records.values().stream()
        .filter(load -> load.openedAtMillis() >= startMillis && load.openedAtMillis() < endMillis)
        .sorted(Comparator.comparing(LoadStates::getPath))
        .toList();
  }

  /** A record has version 1 while its load is open, and 2 afterwards. */
  List<CachedDocument> listDocuments() {
    return records.values().stream()
        .map(load -> new CachedDocument(getPath(load), load.hasEnded() ? 2 : 1, load))
        .toList();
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
            store.read(getPath(load), document -> offerDocument(load, document));
          }
        });
  }

  private void offerDocument(LoadRecord load, RoleStore.@Nullable Document document) {
    if (document != null && document.version() == 0) {
      forgetLoad(load);
    } else if (document != null) {
      offerRecord(Json.decode(document.data(), LoadRecord.class));
    }
  }

  static ProducerId getProducer(LoadRecord load) {
    return ProducerId.forLoad(load.tableId(), load.loadId());
  }

  static String getPath(LoadRecord load) {
    return Documents.getLoadPath(load.tableId(), load.loadId());
  }
}
