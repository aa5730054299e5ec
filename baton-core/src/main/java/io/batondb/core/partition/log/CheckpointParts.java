package io.batondb.core.partition.log;

import io.batondb.core.partition.stream.EncodedState;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.Limits;
import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Checkpoints each part of a replica's {@link EncodedState} but the root once, under a state key of
 * its own. The keys are negative, and derive from the partition and a slot number. A checkpoint is
 * atomic, so it may reuse the slot of a part that it deletes.
 */
public final class CheckpointParts {
  private static final byte[] DELETED = {};

  private final int partition;
  private IdentityHashMap<byte[], Integer> durableSlots = new IdentityHashMap<>();

  /** Above every slot that is durable or is being checkpointed. */
  private int slotLimit;

  CheckpointParts(int partition) {
    this.partition = partition;
  }

  /** Returns the state keys to delete together with the replica. */
  public List<Integer> listStateKeys() {
    return IntStream.range(0, slotLimit).mapToObj(this::getStateKey).toList();
  }

  private int getStateKey(int slot) {
    return -1 - (Math.multiplyExact(slot, Limits.MAX_PARTITION_COUNT) + partition);
  }

  /**
   * Writes the slots of {@code state} to {@code output}, and its difference from the durable parts
   * to {@code states}.
   *
   * @return what to run once they are durable
   */
  Runnable prepareCheckpoint(EncodedState state, ByteBuf output, Map<Integer, byte[]> states) {
    var usedSlots = new BitSet();
    state.parts().stream().map(durableSlots::get).filter(Objects::nonNull).forEach(usedSlots::set);
    durableSlots.values().stream()
        .filter(slot -> !usedSlots.get(slot))
        .forEach(slot -> states.put(getStateKey(slot), DELETED));
    var slots = new IdentityHashMap<byte[], Integer>();
    output.writeInt(state.parts().size() - 1);
    for (byte[] part : state.parts().subList(1, state.parts().size())) {
      Integer slot = slots.containsKey(part) ? slots.get(part) : durableSlots.get(part);
      if (slot == null) {
        slot = usedSlots.nextClearBit(0);
        usedSlots.set(slot);
        states.put(getStateKey(slot), part);
      }
      slots.put(part, slot);
      output.writeInt(slot);
    }
    slotLimit = Math.max(slotLimit, usedSlots.length());
    return () -> durableSlots = slots;
  }

  /** Reads the slots that {@link #prepareCheckpoint} has written. */
  List<Integer> readSlots(ByteBuf input) {
    List<Integer> slots = WireFields.readList(input, ByteBuf::readInt);
    slots.forEach(slot -> slotLimit = Math.max(slotLimit, slot + 1));
    return slots;
  }

  /** Takes the parts in {@code slots} out of the recovered states of {@code rowStore}. */
  EncodedState recoverState(byte[] root, List<Integer> slots, RowStore rowStore) {
    var parts = new ArrayList<>(List.of(root));
    for (int slot : slots) {
      parts.add(Objects.requireNonNull(rowStore.getRecoveredState(getStateKey(slot))));
      durableSlots.put(parts.getLast(), slot);
    }
    slots.forEach(slot -> rowStore.releaseRecoveredState(getStateKey(slot)));
    return new EncodedState(parts);
  }
}
