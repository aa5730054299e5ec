package io.batondb.core.partition.stream;

import io.batondb.core.common.CursorSettings;
import io.batondb.core.common.ResourceUsage;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that the cursors of all replicas of a server take. Each kind of producer has a
 * limit of its own, so that one cannot displace another. See journal/cursors.md.
 */
public final class CursorMemory {
  private static final ProducerId.Kind[] KINDS = ProducerId.Kind.values();

  /** Bounds the root of a saved state, and the duration of one packing. */
  private static final long MAX_UNPACKED_BYTES_PER_REPLICA = 12 << 20;

  private final CursorSettings settings;
  private final long[] usedBytes = new long[KINDS.length];
  private long budgetBytes;
  private int replicaCount = 1;
  private long packingStep;

  public CursorMemory(CursorSettings settings) {
    this.settings = settings;
    budgetBytes = settings.budgetBytes();
  }

  /** Returns what this server's own heap allows per replica. Its heartbeats carry the value. */
  public long getReplicaBudgetBytes() {
    return settings.budgetBytes() / replicaCount;
  }

  /**
   * Packs and measures the cursors of {@code states}.
   *
   * @param peerBudgetBytes the lowest {@link #getReplicaBudgetBytes} of the servers of both
   *     clusters, which must apply whatever this one admits
   */
  public void runMaintenance(
      List<PartitionState> states, long peerBudgetBytes, long monotonicMillis) {
    replicaCount = Math.max(1, states.size());
    budgetBytes = Math.min(getReplicaBudgetBytes(), peerBudgetBytes) * replicaCount;
    packIdleCursors(states, monotonicMillis);
    List<CursorTable> tables = states.stream().map(PartitionState::getCursors).toList();
    packLargestTables(tables);
    for (ProducerId.Kind kind : KINDS) {
      usedBytes[kind.ordinal()] =
          tables.stream().mapToLong(table -> table.estimatePackedBytes(kind)).sum();
    }
  }

  /** Visits the replicas in turn, each twice per minimum idle time. */
  private void packIdleCursors(List<PartitionState> states, long monotonicMillis) {
    long idleMillis = settings.minIdleTime().toMillis();
    long dueStep = monotonicMillis * 2 * states.size() / idleMillis;
    for (long step = Math.max(packingStep, dueStep - states.size()); step < dueStep; step++) {
      PartitionState state = states.get(Math.floorMod(step, states.size()));
      state.getCursors().packCursors(state.getHead().timeMillis() - idleMillis);
    }
    packingStep = dueStep;
  }

  private void packLargestTables(List<CursorTable> tables) {
    long excessBytes = -settings.budgetBytes() / 4;
    for (CursorTable table : tables) {
      if (table.getUnpackedBytes() > MAX_UNPACKED_BYTES_PER_REPLICA) {
        table.packCursors(Long.MAX_VALUE);
      }
      excessBytes += table.getUnpackedBytes();
    }
    while (excessBytes > 0) {
      CursorTable largest =
          tables.stream()
              .max(Comparator.comparingLong(CursorTable::getUnpackedBytes))
              .orElseThrow();
      excessBytes -= largest.getUnpackedBytes();
      largest.packCursors(Long.MAX_VALUE);
    }
  }

  private long getLimitBytes(ProducerId.Kind kind) {
    int percent =
        switch (kind) {
          case CLIENT, NAMED -> 40;
          case LOAD -> 15;
          case INBOUND -> 5;
        };
    return budgetBytes * percent / 100;
  }

  /** Returns whether leaders should release cursors of {@code kind} before they expire. */
  public boolean isReleaseDue(ProducerId.Kind kind) {
    return usedBytes[kind.ordinal()] > getLimitBytes(kind) / 2;
  }

  /**
   * Returns why there is no memory for {@code batch}, or null. The cursor of a load or a named
   * producer grows with each content hash, so those batches have a higher limit.
   */
  public @Nullable String findRefusal(Batch batch, boolean newProducer) {
    if (!newProducer && batch.attributes().contentHash() == ContentHashes.UNKNOWN) {
      return null;
    }
    ProducerId.Kind kind = batch.producer().kind();
    long limitBytes = getLimitBytes(kind);
    return usedBytes[kind.ordinal()] < (newProducer ? limitBytes : limitBytes + limitBytes / 2)
        ? null
        : "the cursors of producers of kind=%s take usedBytes=%d, and the smallest heap of the pair allows limitBytes=%d; reuse producers, retry once idle ones have expired, or raise the heap"
            .formatted(kind, usedBytes[kind.ordinal()], limitBytes);
  }

  public Stream<ResourceUsage> streamUsage() {
    return Stream.of(KINDS)
        .map(kind ->
            new ResourceUsage(
                kind.name().toLowerCase(Locale.ROOT) + "_cursor_bytes",
                usedBytes[kind.ordinal()],
                getLimitBytes(kind)));
  }
}
