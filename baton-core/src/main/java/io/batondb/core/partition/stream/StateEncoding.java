package io.batondb.core.partition.stream;

import io.batondb.core.message.RoleEntry;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Length-prefixed values in the saved state of a partition. */
final class StateEncoding {
  private StateEncoding() {}

  static void writeLongs(ByteBuf output, long[] values) {
    output.writeInt(values.length);
    for (long value : values) {
      output.writeLong(value);
    }
  }

  static long[] readLongs(ByteBuf input) {
    var values = new long[input.readInt()];
    Arrays.setAll(values, index -> input.readLong());
    return values;
  }

  static void writeRole(ByteBuf output, RoleEntry role) {
    byte[] cluster = role.cluster().getBytes(StandardCharsets.UTF_8);
    output
        .writeLong(role.position())
        .writeLong(role.epoch())
        .writeShort(cluster.length)
        .writeBytes(cluster)
        .writeBoolean(role.fence());
  }

  static RoleEntry readRole(ByteBuf input) {
    return new RoleEntry(
        input.readLong(),
        input.readLong(),
        input.readString(input.readUnsignedShort(), StandardCharsets.UTF_8),
        input.readBoolean());
  }
}
