package io.batondb.core.partition.backup;

import io.batondb.core.message.StreamPoint;
import io.batondb.core.partition.backup.BackupObject.Base;
import io.batondb.core.partition.backup.BackupObject.CutList;
import io.batondb.core.partition.backup.BackupObject.Part;
import io.batondb.core.partition.backup.BackupObject.Segment;
import io.batondb.core.partition.change.Changes;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.core.port.ObjectStore;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import io.batondb.protocol.schema.RowBlock;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/** Encodes, decodes and checks the objects of one partition. Calls block. */
final class PartitionObjects {
  private final ObjectStore store;
  private final String directory;
  private long byteCount;

  /** The content of a {@link Base}: the table of each part. */
  private record BaseContent(List<Integer> tableIds) {}

  private record CutListContent(List<Cut> cuts) {}

  PartitionObjects(ObjectStore store, int partition) {
    this.store = store;
    directory = BackupObject.getDirectory(partition);
  }

  BackupMetadata getMetadata() {
    return new BackupMetadata(store);
  }

  /** Returns the size of the objects that this instance has read and written. */
  long getByteCount() {
    return byteCount;
  }

  String getPath(BackupObject object) {
    return directory + object.getName();
  }

  /** Returns the objects whose name is above {@code startAfter}, in {@link BackupObject#ORDER}. */
  List<BackupObject> listObjects(String startAfter) {
    return store.listObjects(directory, startAfter).stream()
        .map(BackupObject::parseName)
        .filter(Objects::nonNull)
        .toList();
  }

  boolean hasObject(BackupObject object) {
    return store.findObject(getPath(object)) != null;
  }

  void deleteObject(BackupObject object) {
    store.deleteObject(getPath(object));
  }

  private void writeObject(BackupObject object, byte[] content) {
    byteCount += ObjectCodec.writeObject(store, getPath(object), content);
  }

  private byte[] readObject(BackupObject object) {
    byte[] data = store.findObject(getPath(object));
    byteCount += data == null ? 0 : data.length;
    return ObjectCodec.decodeObject(getPath(object), data);
  }

  void writeSegment(Segment segment, List<StreamRecord> records) {
    writeObject(segment, StreamRecord.concatenate(records));
  }

  /** Returns the records, which lead from the segment's start to its point by their checksums. */
  List<StreamRecord> readSegment(Segment segment) {
    List<StreamRecord> records = StreamRecord.parseAll(readObject(segment));
    StreamPoint point = segment.start();
    for (StreamRecord record : records) {
      if (!Changes.isContinuation(point, record)) {
        break;
      }
      point = Changes.computeEndPoint(record);
    }
    if (!point.equals(segment.point())) {
      throw BatonException.conflict(
          "object=%s is damaged: its records end at %s", getPath(segment), point);
    }
    return records;
  }

  void writePart(Part part, List<RowBlock> pages) {
    var content =
        ByteBuffer.allocate(Integer.BYTES + pages.stream().mapToInt(RowBlock::length).sum());
    content.putInt(pages.stream().mapToInt(RowBlock::rowCount).sum());
    pages.forEach(page -> content.put(page.data(), page.offset(), page.length()));
    writeObject(part, content.array());
  }

  RowBlock readPart(Part part) {
    byte[] content = readObject(part);
    return new RowBlock(
        content, Integer.BYTES, content.length - Integer.BYTES, ByteBuffer.wrap(content).getInt());
  }

  /**
   * @throws BatonException CONFLICT if a later copy has finished first, and its leader has begun to
   *     delete the parts of this one
   */
  void writeBase(Base base, List<Integer> tableIds) {
    if (base.partCount() > 0 && !hasObject(base.getPart(0))) {
      throw BatonException.conflict("object=%s has been deleted", getPath(base.getPart(0)));
    }
    writeObject(base, Json.encode(new BaseContent(tableIds)));
  }

  /** Returns the table id of each part. */
  List<Integer> readBase(Base base) {
    return Json.decode(readObject(base), BaseContent.class).tableIds();
  }

  /** Stores {@code cuts} unless they are among {@code stored}. */
  void writeCuts(long epoch, List<Cut> cuts, List<BackupObject> stored) {
    byte[] content = Json.encode(new CutListContent(cuts));
    var checksum = new CRC32C();
    checksum.update(content);
    var list = new CutList(new StreamPoint(epoch, 0, checksum.getValue()));
    if (!stored.contains(list)) {
      writeObject(list, content);
    }
  }

  List<Cut> readCuts(CutList list) {
    return Json.decode(readObject(list), CutListContent.class).cuts();
  }

  /**
   * Returns the cuts of the latest epoch in {@code objects}, which include those of earlier ones.
   *
   * @throws BatonException CONFLICT if they are missing or damaged
   */
  List<Cut> readLatestCuts(List<BackupObject> objects) {
    if (objects.isEmpty()) {
      return List.of();
    }
    long epoch = objects.getLast().point().epoch();
    List<CutList> lists =
        objects.stream()
            .filter(object -> object instanceof CutList && object.point().epoch() == epoch)
            .map(CutList.class::cast)
            .toList();
    if (lists.isEmpty()) {
      throw BatonException.conflict(
          "directory=%s lacks the cuts of epoch=%d, so lost writes cannot be told from others",
          directory, epoch);
    }
    return lists.stream().flatMap(list -> readCuts(list).stream()).toList();
  }
}
