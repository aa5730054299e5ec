package io.batondb.core.partition.stream;

import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The blocks of one kind of producer in one partition. At most one has a producer's cursor. */
final class PackedCursors {
  /** A merge of this size takes about a millisecond, and G1 allocates no region for the array. */
  private static final int MAX_BLOCK_BYTES = 480 << 10;

  private final ProducerId.Kind kind;
  private final List<CursorBlock> blocks = new ArrayList<>();

  PackedCursors(ProducerId.Kind kind) {
    this.kind = kind;
  }

  /** Returns the cursor of {@code producer}, and may {@code remove} it. */
  @Nullable Cursor findCursor(ProducerId producer, boolean remove) {
    long hash = CursorSlots.computeHash(producer.high(), producer.low());
    Cursor cursor = null;
    for (int index = blocks.size() - 1; index >= 0 && cursor == null; index--) {
      cursor = blocks.get(index).findCursor(producer, hash, remove);
    }
    return cursor;
  }

  /** Adds {@code cursors}, whose producers must have none here. */
  void addCursors(Iterator<Cursor> cursors) {
    ByteBuf body = Unpooled.buffer();
    ByteBuf entries = Unpooled.buffer();
    while (cursors.hasNext()) {
      CursorEntry.writeCursor(cursors.next(), body, entries);
      if (entries.readableBytes() >= MAX_BLOCK_BYTES || !cursors.hasNext()) {
        blocks.add(CursorBlock.sortEntries(kind, ByteBufUtil.getBytes(entries)));
        entries.clear();
      }
    }
    compactBlocks();
  }

  void removeCursors(Set<ProducerId> producers) {
    producers.forEach(producer -> findCursor(producer, true));
    compactBlocks();
  }

  void removeIdleBefore(long cutoffMillis) {
    blocks.forEach(block -> block.removeIdleBefore(cutoffMillis));
    compactBlocks();
  }

  /** Merges only neighbors of similar size, so an entry is copied a logarithmic number of times. */
  private void compactBlocks() {
    blocks.removeIf(block -> block.getLiveCount() == 0);
    for (int end = blocks.size(); end > 0; ) {
      int start = end - 1;
      int byteCount = blocks.get(start).getLiveBytes();
      while (start > 0
          && blocks.get(start - 1).getLiveBytes()
              <= Math.min(2 * byteCount, MAX_BLOCK_BYTES - byteCount)) {
        byteCount += blocks.get(--start).getLiveBytes();
      }
      if (end - start > 1 || blocks.get(start).isSparse()) {
        ByteBuf entries = Unpooled.wrappedBuffer(new byte[byteCount]).clear();
        List<CursorBlock> merged = blocks.subList(start, end);
        merged.forEach(block -> block.copyEntries(entries));
        merged.clear();
        merged.add(CursorBlock.sortEntries(kind, entries.array()));
      }
      end = start;
    }
  }

  /** Returns the cursors, those of the oldest block first. */
  Stream<Cursor> streamCursors() {
    return blocks.stream()
        .mapMulti(
            (block, sink) -> block.forEachEntry((entry, _) -> sink.accept(entry.readCursor())));
  }

  int getCount() {
    return blocks.stream().mapToInt(CursorBlock::getLiveCount).sum();
  }

  long getHeapBytes() {
    long byteCount = 0;
    for (CursorBlock block : blocks) {
      byteCount += block.getHeapBytes();
    }
    return byteCount;
  }

  long getMinIdleSinceMillis() {
    return blocks.stream()
        .mapToLong(CursorBlock::getMinIdleSinceMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void writeTo(ByteBuf output, List<byte[]> parts) {
    WireFields.writeList(blocks, output, (block, buffer) -> block.writeTo(buffer, parts));
  }

  void readFrom(ByteBuf input, Iterator<byte[]> parts) {
    blocks.addAll(WireFields.readList(input, buffer -> CursorBlock.readFrom(kind, buffer, parts)));
  }
}
