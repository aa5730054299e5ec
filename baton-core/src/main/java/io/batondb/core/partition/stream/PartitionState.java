package io.batondb.core.partition.stream;

import io.batondb.core.message.BranchHistory;
import io.batondb.core.message.RoleEntry;
import io.batondb.core.port.RowBatch;
import io.batondb.protocol.Feature;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything but the rows that a partition derives from its stream. It is equal on all replicas of
 * both clusters.
 */
public final class PartitionState {
  private static final long SWEEP_INTERVAL_MILLIS = 60_000;

  /** Two per switchover. A cluster that has missed more of them must be discarded. */
  static final int MAX_ROLE_ENTRY_COUNT = 1024;

  /**
   * Begins a root, and precedes its level. A root of a release up to 39e52b9 begins with a positive
   * count.
   */
  private static final int LEVEL_MARKER = -2;

  private StreamHead head = StreamHead.EMPTY;
  private long clock;
  private RepairState repair = RepairState.NONE;
  private Activation activation = new Activation(0, 0, null);
  private BranchHistory branches = BranchHistory.startAt(0);
  private long restartTimeMillis;

  /**
   * The encoded state just after the last role record, if that is an activation with no drain
   * before it.
   */
  private @Nullable EncodedState cutState;

  /** The later pages of a state that local commands are about to install in place of this one. */
  private EncodedState stagedPages = EncodedState.EMPTY;

  private final CutVersions cutVersions = new CutVersions();

  private final List<RoleEntry> roleHistory = new ArrayList<>(List.of(RoleEntry.NONE));
  private CursorTable cursors = new CursorTable();
  private final Map<Integer, TableState> tables = new TreeMap<>();

  /**
   * The time of the record before the last activation, and the version to which the activation
   * raised the clock.
   *
   * @param previousClock null if release 0.1.0 has applied the activation
   */
  public record Activation(long previousTimeMillis, long version, @Nullable Long previousClock) {}

  /**
   * Returns the clock after {@code activation}. It leaves a version for the replay of a lost row.
   */
  public static long raiseClock(long clock, StreamRecord activation) {
    return raiseClock(Math.max(clock, activation.getMinClock()), activation.getTimeMillis());
  }

  private static long raiseClock(long clock, long timeMillis) {
    return Math.max(clock + 3, timeMillis * 1000);
  }

  /** Returns the lowest version to which an activation after the head would raise the clock. */
  public long getMinActivationVersion() {
    return raiseClock(clock, head.timeMillis());
  }

  public RepairState getRepair() {
    return repair;
  }

  public BranchHistory getBranches() {
    return branches;
  }

  public Activation getActivation() {
    return activation;
  }

  public @Nullable EncodedState findCutState() {
    return cutState;
  }

  /** Keeps a page of the next state. Page 1 discards those of an earlier attempt. */
  public void stagePage(int pageIndex, byte[] page) {
    stagedPages =
        (pageIndex == 1 ? EncodedState.EMPTY : stagedPages)
            .appendParts(EncodedState.splitParts(page));
  }

  /** Returns {@code firstPage} with the staged pages. {@link #decode} ignores surplus parts. */
  public EncodedState joinStagedPages(byte[] firstPage) {
    return EncodedState.splitParts(firstPage).appendParts(stagedPages);
  }

  /** Takes the cursors of the state that consists of {@code firstPage} and the staged pages. */
  public void replaceCursors(byte[] firstPage) {
    cursors = decode(joinStagedPages(firstPage)).cursors;
    stagedPages = EncodedState.EMPTY;
  }

  public CutVersions getCutVersions() {
    return cutVersions;
  }

  /** Returns the tables that have rows, in ascending order. */
  public Set<Integer> getTableIds() {
    return tables.keySet();
  }

  /** Returns the highest width that a batch of {@code tableId} has announced, or 0. */
  public int getRowWidth(int tableId) {
    TableState table = tables.get(tableId);
    return table == null ? 0 : table.getRowWidth();
  }

  public Map<Integer, TableState> getTables() {
    return Collections.unmodifiableMap(tables);
  }

  public TableHorizon getHorizon(int tableId) {
    TableState table = tables.get(tableId);
    return table == null ? TableHorizon.NONE : table.getHorizon();
  }

  public Horizons copyHorizons() {
    var horizons = new HashMap<Integer, TableHorizon>();
    tables.forEach((tableId, table) -> horizons.put(tableId, table.getHorizon()));
    return new Horizons(head.timeMillis(), horizons);
  }

  /**
   * Returns whether rows that are visible in {@code target} may have been reclaimed or repaired
   * under this state.
   */
  public boolean hasReclaimedBeyond(PartitionState target) {
    return repair.position() >= target.head.position()
        || target.getTableIds().stream()
            .anyMatch(tableId ->
                getHorizon(tableId).reclaimTimeMillis() > target.head.timeMillis()
                    || getHorizon(tableId).reclaimVersion() > target.getHorizon(tableId).version());
  }

  /**
   * Returns the last position that this stream can share with one whose last role record has {@code
   * otherEpoch}.
   */
  public long getSharedLimit(long otherEpoch) {
    if (otherEpoch < roleHistory.getFirst().epoch()) {
      return 0;
    }
    for (RoleEntry role : roleHistory) {
      if (role.epoch() > otherEpoch) {
        return role.position() - 1;
      }
    }
    return otherEpoch > head.role().epoch() ? -1 : Long.MAX_VALUE;
  }

  /** Returns the time of the first record if its epoch is above 1, as after a recovery, or 0. */
  public long getRestartTimeMillis() {
    return restartTimeMillis;
  }

  /** Returns the same time, but only while the branch history has the first record. */
  private long findRestartTimeMillis() {
    return getSharedLimit(1) == 0 ? branches.getBranchTimeMillis(1) : 0;
  }

  /** Returns {@code timeMillis}, or the time of the last repair if that is lower. */
  public long limitToRepairTime(long timeMillis) {
    return repair.version() == 0 ? timeMillis : Math.min(timeMillis, repair.version() / 1000);
  }

  /** Returns the epoch of the first record, or a later one once the role history has dropped it. */
  public long getFirstEpoch() {
    return roleHistory.stream()
        .filter(role -> role.position() > 0)
        .mapToLong(RoleEntry::epoch)
        .findFirst()
        .orElse(0);
  }

  /**
   * Returns whether this stream is longer than that of {@code other}, and has the same role records
   * up to its end.
   */
  public boolean isContinuationOf(PartitionState other) {
    return head.position() > other.head.position()
        && (other.head.position() == 0 || hasRolesOf(other))
        && branches.findForkPosition(other.branches, other.head.position()) == null;
  }

  private boolean hasRolesOf(PartitionState other) {
    long fromPosition =
        Math.max(roleHistory.getFirst().position(), other.roleHistory.getFirst().position());
    List<RoleEntry> roles = listRoles(fromPosition, other.head.position());
    return !roles.isEmpty() && roles.equals(other.listRoles(fromPosition, other.head.position()));
  }

  /**
   * Returns the retained role records from {@code fromPosition} to {@code toPosition}, inclusive.
   */
  public List<RoleEntry> listRoles(long fromPosition, long toPosition) {
    return roleHistory.stream()
        .filter(role -> role.position() >= fromPosition && role.position() <= toPosition)
        .toList();
  }

  /** Returns the role record before the last one. */
  public RoleEntry getPreviousRole() {
    return roleHistory.get(Math.max(0, roleHistory.size() - 2));
  }

  public StreamHead getHead() {
    return head;
  }

  /** Returns the highest row version in the partition. */
  public long getClock() {
    return clock;
  }

  public CursorTable getCursors() {
    return cursors;
  }

  /** Returns the position of the first row of {@code tableId}, or 0 if it has none. */
  public long getFirstPosition(int tableId) {
    TableState table = tables.get(tableId);
    return table == null ? 0 : table.getFirstPosition();
  }

  /**
   * Applies the next committed record, and adds its rows to {@code rows}. It repeats the role and
   * sequence checks of admission.
   *
   * @throws IllegalStateException if the record should never have been admitted
   */
  public void applyRecord(StreamRecord record, List<RowBatch> rows) {
    StreamHead previous = head;
    head = previous.advance(record);
    stagedPages = EncodedState.EMPTY;
    branches = previous.advanceBranches(branches, head);
    if (previous.position() == 0 && head.role().epoch() > 1) {
      restartTimeMillis = head.timeMillis();
    }
    if (head.role().position() == head.position()) {
      applyRole(record, previous);
    } else if (record.getType() == StreamRecord.Type.HORIZON) {
      for (HorizonChange change : record.getHorizonChanges()) {
        applyHorizon(change);
      }
      cursors.applyRelease(record.getCursorRelease());
    } else if (record.getType() == StreamRecord.Type.REPAIR) {
      applyRepair(record.getRepairStep(), previous);
    }

    long epoch = record.getEpoch();
    long position = record.getPreviousPosition() + 1;
    for (Batch batch : record.getBatches()) {
      cursors.advance(batch, epoch, position, head.timeMillis());
      applyRows(batch, position, rows);
      position += batch.getPositionCount();
    }
    if (head.timeMillis() / SWEEP_INTERVAL_MILLIS
        != previous.timeMillis() / SWEEP_INTERVAL_MILLIS) {
      cursors.removeExpired(head.timeMillis());
      cutVersions.removeExpired(head.timeMillis());
    }
  }

  private void applyRepair(RepairStep step, StreamHead previous) {
    repair = repair.advance(step, head);
    if (step instanceof RepairStep.Begin) {
      cursors.lowerTime(previous.timeMillis(), head.timeMillis());
      clock = repair.version();
      tables.values().forEach(table -> table.limitTime(head.timeMillis(), head.position()));
    }
  }

  private void applyRows(Batch batch, long position, List<RowBatch> rows) {
    if (batch.producer().kind().isBulk() ? repair.running() : batch.version() <= clock) {
      throw new IllegalStateException(
          "version=%d of %s at position=%d cannot follow clock=%d and %s"
              .formatted(batch.version(), batch.producer(), position, clock, repair));
    }
    clock = Math.max(clock, batch.version());
    if (batch.rows().rowCount() > 0) {
      TableState table = tables.get(batch.tableId());
      if (table == null) {
        table = new TableState(position);
        tables.put(batch.tableId(), table);
      }
      clock = Math.max(clock, table.applyBatch(batch, position));
      rows.add(new RowBatch(batch.tableId(), position, batch.version(), batch.rows()));
    }
  }

  private void applyHorizon(HorizonChange change) {
    TableHorizon horizon = change.horizon();
    if (horizon == null) {
      tables.remove(change.tableId());
    } else {
      Objects.requireNonNull(tables.get(change.tableId())).applyHorizon(horizon, head.position());
      clock = Math.max(clock, horizon.version());
    }
  }

  private void applyRole(StreamRecord record, StreamHead previous) {
    RoleEntry role = head.role();
    roleHistory.add(role);
    roleHistory.subList(0, Math.max(0, roleHistory.size() - MAX_ROLE_ENTRY_COUNT)).clear();
    // An epoch that follows a repair must not end the rewind of an earlier failover.
    boolean sameOwner =
        !previous.role().fence() && previous.role().cluster().equals(role.cluster());
    if (role.fence() || !sameOwner) {
      cutState = null;
    }
    if (!role.fence()) {
      long previousClock = clock;
      clock = raiseClock(clock, record);
      activation = new Activation(previous.timeMillis(), clock, previousClock);
      if (!sameOwner && (!previous.role().fence() || previous.role().epoch() != role.epoch() - 1)) {
        if (role.epoch() > 1) {
          cutVersions.addCut(role.epoch(), clock);
        }
        cutState = encodeParts();
      }
    }
  }

  public byte[] encode() {
    return encodeParts().joinParts();
  }

  /** Encodes the state without copying its packed cursors. */
  public EncodedState encodeParts() {
    ByteBuf output = Unpooled.buffer().writeInt(LEVEL_MARKER).writeInt(head.featureLevel());
    output.writeInt(roleHistory.size());
    roleHistory.forEach(role -> StateEncoding.writeRole(output, role));
    output
        .writeLong(head.position())
        .writeLong(head.checksum())
        .writeLong(head.byteCount())
        .writeLong(head.timeMillis());
    output.writeLong(clock).writeInt(tables.size());
    tables.forEach((tableId, table) -> table.writeTo(output.writeInt(tableId)));
    cursors.writeTo(output);
    output.writeLong(activation.previousTimeMillis()).writeLong(activation.version());

    repair.writeTo(output);
    branches.writeTo(output);
    WireFields.writeNullable(
        activation.previousClock(), output, (value, buffer) -> buffer.writeLong(value));
    var parts = new ArrayList<byte[]>();
    cursors.writePacked(output, parts);
    cutVersions.writeTo(output);
    WireFields.writeNullable(cutState, output, (state, buffer) -> state.writeTo(buffer, parts));
    stagedPages.writeTo(output, parts);
    output.writeLong(restartTimeMillis);
    tables.values().forEach(table -> output.writeLong(table.getReclaimPosition()));
    tables.values().forEach(table -> table.getVersionIndex().writeTo(output));
    tables.values().forEach(table -> output.writeShort(table.getRowWidth()));
    parts.addFirst(ByteBufUtil.getBytes(output));
    return new EncodedState(parts);
  }

  /** Returns the head of the state whose first page is {@code firstPage}. */
  public static StreamHead decodeHead(byte[] firstPage) {
    var state = new PartitionState();
    state.readHead(Unpooled.wrappedBuffer(EncodedState.splitParts(firstPage).parts().getFirst()));
    return state.head;
  }

  private void readHead(ByteBuf input) {
    int featureLevel =
        hasLevel(input) ? input.skipBytes(Integer.BYTES).readInt() : Feature.BASE.level();
    roleHistory.clear();
    roleHistory.addAll(WireFields.readList(input, StateEncoding::readRole));
    head =
        new StreamHead(
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            roleHistory.getLast(),
            featureLevel);
  }

  private static boolean hasLevel(ByteBuf root) {
    return root.getInt(0) == LEVEL_MARKER;
  }

  public static PartitionState decode(byte[] data) {
    return decode(EncodedState.splitParts(data));
  }

  /** Returns a state whose cursors are all packed, so that a server can decode many at once. */
  public static PartitionState decode(EncodedState encoded) {
    Iterator<byte[]> parts = encoded.parts().iterator();
    ByteBuf input = Unpooled.wrappedBuffer(parts.next());
    var state = new PartitionState();
    state.readHead(input);
    state.clock = input.readLong();
    for (int count = input.readInt(); count > 0; count--) {
      state.tables.put(input.readInt(), TableState.readFrom(input));
    }
    state.cursors.readFrom(input);
    state.activation = new Activation(input.readLong(), input.readLong(), null);
    if (hasLevel(input)) {
      state.readRemainder(input, parts);
    } else {
      state.readRemainderWithoutLevel(input, parts);
    }
    if (input.isReadable()) {
      throw new IllegalStateException(
          "byteCount=%d follows the last field of a state of featureLevel=%d"
              .formatted(input.readableBytes(), state.head.featureLevel()));
    }
    state.cursors.packCursors(Long.MAX_VALUE);
    return state;
  }

  /** A field of a later {@link Feature} is present if that is active at the level of the head. */
  private void readRemainder(ByteBuf input, Iterator<byte[]> parts) {
    repair = RepairState.readFrom(input);
    readBranches(input);
    readParts(input, parts);
    restartTimeMillis = input.readLong();
    readReclaimPositions(input);
    tables.values().forEach(table -> table.getVersionIndex().readFrom(input));
    tables.values().forEach(table -> table.raiseRowWidth(input.readShort()));
  }

  /** Each release up to 39e52b9 appended fields, and did not record which. This never changes. */
  private void readRemainderWithoutLevel(ByteBuf input, Iterator<byte[]> parts) {
    cutState =
        WireFields.readNullable(
            input, buffer -> new EncodedState(List.of(WireFields.readBytes(buffer))));
    repair = input.isReadable() ? RepairState.readFrom(input) : RepairState.NONE;
    branches = BranchHistory.startAt(head.position());
    if (input.isReadable()) {
      readBranches(input);
    }
    if (input.isReadable()) {
      readParts(input, parts);
    } else {
      // Release 0.1.0 did not record its cuts.
      cutVersions.addCut(0, activation.version());
    }
    restartTimeMillis = input.isReadable() ? input.readLong() : findRestartTimeMillis();
    if (input.isReadable()) {
      readReclaimPositions(input);
    }
    // Any row may have any version.
    tables.values().forEach(table -> table.getVersionIndex().addRows(0, head.position()));
  }

  private void readBranches(ByteBuf input) {
    branches = BranchHistory.readFrom(input);
    activation =
        new Activation(
            activation.previousTimeMillis(),
            activation.version(),
            WireFields.readNullable(input, ByteBuf::readLong));
  }

  private void readParts(ByteBuf input, Iterator<byte[]> parts) {
    cursors.readPacked(input, parts);
    cutVersions.readFrom(input);
    cutState = WireFields.readNullable(input, buffer -> EncodedState.readFrom(buffer, parts));
    stagedPages = EncodedState.readFrom(input, parts);
  }

  private void readReclaimPositions(ByteBuf input) {
    tables.values().forEach(table -> table.setReclaimPosition(input.readLong()));
  }
}
