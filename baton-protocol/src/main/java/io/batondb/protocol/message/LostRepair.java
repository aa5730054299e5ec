package io.batondb.protocol.message;

import java.nio.ByteBuffer;

/**
 * A time repair in the lost tail of a {@link LostRow}. It has lowered all versions that were in the
 * future, so those from before and after it cannot be compared.
 *
 * @param version the version that it gave to rows from the future
 * @param precedesRow whether it is known to have begun before the row was written
 */
public record LostRepair(long version, boolean precedesRow) {
  static final int BYTES = Long.BYTES + 1;

  void writeTo(ByteBuffer output) {
    output.putLong(version).put((byte) (precedesRow ? 1 : 0));
  }

  static LostRepair readFrom(ByteBuffer input) {
    return new LostRepair(input.getLong(), input.get() != 0);
  }
}
