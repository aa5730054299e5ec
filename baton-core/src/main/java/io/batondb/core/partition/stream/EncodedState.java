package io.batondb.core.partition.stream;

import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * An encoded {@link PartitionState}. The first part is the root. The others are arrays that never
 * change, and that successive encodings share.
 */
public record EncodedState(List<byte[]> parts) {
  public static final EncodedState EMPTY = new EncodedState(List.of());

  /** No root begins with this number. */
  private static final int JOINED_MARKER = -1;

  /** Returns all parts in one array. */
  public byte[] joinParts() {
    int byteCount = parts.stream().mapToInt(part -> Integer.BYTES + part.length).sum();
    ByteBuf output = Unpooled.wrappedBuffer(new byte[2 * Integer.BYTES + byteCount]).clear();
    WireFields.writeList(parts, output.writeInt(JOINED_MARKER), WireFields::writeBytes);
    return output.array();
  }

  /** Reads a result of {@link #joinParts}, or a state of release 0.1.0, which is only a root. */
  public static EncodedState splitParts(byte[] data) {
    ByteBuf input = Unpooled.wrappedBuffer(data);
    return new EncodedState(
        input.readInt() == JOINED_MARKER
            ? WireFields.readList(input, WireFields::readBytes)
            : List.of(data));
  }

  /**
   * Splits the parts into pages that each fit into a message or a log entry. The first page has the
   * root, and only a single part can exceed {@code maxBytes}.
   */
  public List<EncodedState> splitPages(int maxBytes) {
    var pages = new ArrayList<EncodedState>();
    int start = 0;
    long byteCount = 0;
    for (int end = 1; end <= parts.size(); end++) {
      byteCount += parts.get(end - 1).length;
      if (end == parts.size() || byteCount + parts.get(end).length > maxBytes) {
        pages.add(new EncodedState(parts.subList(start, end)));
        start = end;
        byteCount = 0;
      }
    }
    return pages;
  }

  public EncodedState appendParts(EncodedState page) {
    return new EncodedState(Stream.concat(parts.stream(), page.parts.stream()).toList());
  }

  /** Replicas pack their cursors differently, so the pages of two encodings must not be mixed. */
  public long computeChecksum() {
    var checksum = new CRC32C();
    parts.forEach(checksum::update);
    return checksum.getValue();
  }

  /** Nests this state in another one, which has the root {@code output}. */
  void writeTo(ByteBuf output, List<byte[]> outerParts) {
    output.writeInt(parts.size());
    outerParts.addAll(parts);
  }

  static EncodedState readFrom(ByteBuf input, Iterator<byte[]> outerParts) {
    return new EncodedState(Stream.generate(outerParts::next).limit(input.readInt()).toList());
  }
}
