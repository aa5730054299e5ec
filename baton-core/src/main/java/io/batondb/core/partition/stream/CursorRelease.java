package io.batondb.core.partition.stream;

import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The cursors that a horizon record removes before they expire.
 *
 * @param clientCutoffMillis removes each client that has been idle since before this time
 * @param loads ended loads
 * @param loadCutoffMillis each of {@code loads} was opened before this time
 */
public record CursorRelease(long clientCutoffMillis, Set<ProducerId> loads, long loadCutoffMillis) {
  public static final CursorRelease NONE = new CursorRelease(0, Set.of(), 0);

  public boolean isEmpty() {
    return clientCutoffMillis == 0 && loads.isEmpty();
  }

  public boolean coversCursor(Cursor cursor) {
    return cursor.producer().kind() == ProducerId.Kind.CLIENT
        ? cursor.getIdleSinceMillis() < clientCutoffMillis
        : loads.contains(cursor.producer());
  }

  /** Writes nothing for an empty release, so it must be the last field. */
  void writeTo(ByteBuf output) {
    if (!isEmpty()) {
      WireFields.writeList(
          loads,
          output.writeLong(clientCutoffMillis),
          (load, buffer) -> buffer.writeLong(load.high()).writeLong(load.low()));
      output.writeLong(loadCutoffMillis);
    }
  }

  static CursorRelease readFrom(ByteBuf input) {
    return input.isReadable()
        ? new CursorRelease(
            input.readLong(),
            new LinkedHashSet<>(WireFields.readList(input, CursorRelease::readLoad)),
            input.readLong())
        : NONE;
  }

  private static ProducerId readLoad(ByteBuf input) {
    return new ProducerId(ProducerId.Kind.LOAD, input.readLong(), input.readLong());
  }
}
