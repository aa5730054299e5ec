package io.batondb.protocol.wire;

import static io.batondb.protocol.wire.WireFields.readEnum;
import static io.batondb.protocol.wire.WireFields.readNullable;
import static io.batondb.protocol.wire.WireFields.writeEnum;
import static io.batondb.protocol.wire.WireFields.writeNullable;

import io.batondb.protocol.Json;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.CheckpointPage;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.LostHorizon;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.message.ReplayCheckRequest;
import io.batondb.protocol.message.ReplayRequest;
import io.batondb.protocol.message.SalvageRequest;
import io.batondb.protocol.message.ServerTimes;
import io.batondb.protocol.message.TimedRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.SalvagePage;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary encodings of writes, reads and cursors. */
final class PartitionFormats {
  private static final Consistency[] CONSISTENCIES = Consistency.values();
  private static final ProducerId.Kind[] PRODUCER_KINDS = ProducerId.Kind.values();

  private static final int REQUEST_TIMEOUT = 1;
  private static final int WRITE_DEADLINE = 2;

  private static final int RESPONSE_DUPLICATE = 1;
  private static final int RESPONSE_OBSOLETE_SEQUENCE = 1 << 1;
  private static final int RESPONSE_TIMES = 1 << 2;
  private static final int RESPONSE_OUTCOMES = 1 << 3;

  private PartitionFormats() {}

  static void writeWriteRequest(WriteRequest request, ByteBuf buffer) {
    boolean hasDeadline = request.deadlineMillis() != WriteRequest.NO_DEADLINE;
    writeOptions(request, hasDeadline ? WRITE_DEADLINE : 0, buffer);
    if (hasDeadline) {
      Varints.writeLong(request.deadlineMillis(), buffer);
    }
    Varints.writeInt(request.partition(), buffer);
    Varints.writeLong(request.epoch(), buffer);
    Varints.writeLong(request.catalogVersion(), buffer);
    BatchFormat.writeBatch(request.batch(), /* baseMillis= */ 0, buffer);
  }

  static WriteRequest readWriteRequest(ByteBuf buffer) {
    int flags = Varints.readFlags(buffer, REQUEST_TIMEOUT | WRITE_DEADLINE);
    int timeoutMillis = readTimeout(flags, buffer);
    long deadlineMillis =
        (flags & WRITE_DEADLINE) == 0 ? WriteRequest.NO_DEADLINE : Varints.readLong(buffer);
    return new WriteRequest(
        Varints.readInt(buffer),
        Varints.readLong(buffer),
        Varints.readLong(buffer),
        BatchFormat.readBatch(buffer, /* baseMillis= */ 0, /* shareArray= */ false),
        timeoutMillis,
        deadlineMillis);
  }

  /** Writes the flags of a request, and its timeout. */
  private static void writeOptions(TimedRequest request, int otherFlags, ByteBuf buffer) {
    boolean hasTimeout = request.timeoutMillis() != TimedRequest.NO_TIMEOUT;
    Varints.writeInt(otherFlags | (hasTimeout ? REQUEST_TIMEOUT : 0), buffer);
    if (hasTimeout) {
      Varints.writeInt(request.timeoutMillis(), buffer);
    }
  }

  private static int readTimeout(int flags, ByteBuf buffer) {
    return (flags & REQUEST_TIMEOUT) == 0 ? TimedRequest.NO_TIMEOUT : Varints.readInt(buffer);
  }

  static void writeSalvageResponse(SalvageRequest.Response response, ByteBuf buffer) {
    WireFields.writeRows(response.page().rows(), buffer);
    WireFields.writeNullable(response.page().gapKey(), buffer, WireFields::writeBytes);
    WireFields.writeNullable(response.page().nextKey(), buffer, WireFields::writeBytes);
    buffer
        .writeLong(response.position())
        .writeLong(response.timeMillis())
        .writeLong(response.horizon());
  }

  static SalvageRequest.Response readSalvageResponse(ByteBuf buffer) {
    return new SalvageRequest.Response(
        new SalvagePage(
            WireFields.readRows(buffer),
            WireFields.readNullable(buffer, WireFields::readBytes),
            WireFields.readNullable(buffer, WireFields::readBytes)),
        buffer.readLong(),
        buffer.readLong(),
        buffer.readLong());
  }

  static void writeReplayRequest(ReplayRequest request, ByteBuf buffer) {
    WireFields.writeBytes(Json.encode(request.toCheck()), buffer);
    writeWriteRequest(request.write(), buffer);
  }

  static ReplayRequest readReplayRequest(ByteBuf buffer) {
    ReplayCheckRequest check = new JsonFormat<>(ReplayCheckRequest.class).readMessage(buffer);
    return new ReplayRequest(readWriteRequest(buffer), check.position(), check.batches());
  }

  static void writeWriteResponse(WriteResponse response, ByteBuf buffer) {
    ServerTimes times = response.times();
    Varints.writeInt(
        (response.duplicate() ? RESPONSE_DUPLICATE : 0)
            | (response.obsoleteSequence() == 0 ? 0 : RESPONSE_OBSOLETE_SEQUENCE)
            | (times == null ? 0 : RESPONSE_TIMES)
            | (response.outcomes().isEmpty() ? 0 : RESPONSE_OUTCOMES),
        buffer);
    Receipt receipt = response.receipt();
    Varints.writeLong(receipt.epoch(), buffer);
    Varints.writeInt(receipt.partition(), buffer);
    Varints.writeLong(receipt.position(), buffer);
    buffer.writeLong(receipt.version());
    if (response.obsoleteSequence() != 0) {
      Varints.writeLong(response.obsoleteSequence(), buffer);
    }
    if (times != null) {
      writeServerTimes(times, buffer);
    }
    if (!response.outcomes().isEmpty()) {
      UpdateFormat.writeOutcomes(response.outcomes(), buffer);
    }
  }

  static WriteResponse readWriteResponse(ByteBuf buffer) {
    int flags =
        Varints.readFlags(
            buffer,
            RESPONSE_DUPLICATE | RESPONSE_OBSOLETE_SEQUENCE | RESPONSE_TIMES | RESPONSE_OUTCOMES);
    return new WriteResponse(
        new Receipt(
            Varints.readLong(buffer),
            Varints.readInt(buffer),
            Varints.readLong(buffer),
            buffer.readLong()),
        (flags & RESPONSE_DUPLICATE) != 0,
        (flags & RESPONSE_OBSOLETE_SEQUENCE) == 0 ? 0 : Varints.readLong(buffer),
        (flags & RESPONSE_TIMES) == 0 ? null : readServerTimes(buffer),
        (flags & RESPONSE_OUTCOMES) == 0 ? List.of() : UpdateFormat.readOutcomes(buffer));
  }

  private static void writeServerTimes(ServerTimes times, ByteBuf buffer) {
    buffer.writeInt(times.busyMicros()).writeInt(times.heldMicros());
    buffer.writeInt(times.encodeMicros()).writeInt(times.fsyncMicros());
    buffer.writeInt(times.quorumMicros()).writeInt(times.applyMicros());
    buffer
        .writeInt(times.priorStallMicros())
        .writeInt(times.followerId())
        .writeInt(times.leaderId());
  }

  private static ServerTimes readServerTimes(ByteBuf buffer) {
    return new ServerTimes(
        buffer.readInt(),
        buffer.readInt(),
        buffer.readInt(),
        buffer.readInt(),
        buffer.readInt(),
        buffer.readInt(),
        buffer.readInt(),
        buffer.readInt(),
        buffer.readInt());
  }

  static void writeReadRequest(ReadRequest request, ByteBuf buffer) {
    writeOptions(request, 0, buffer);
    Varints.writeInt(request.partition(), buffer);
    Varints.writeLong(request.catalogVersion(), buffer);
    Varints.writeInt(request.tableId(), buffer);
    writeEnum(request.consistency(), buffer);
    RowRange range = request.range();
    writeKey(range.prefix(), buffer);
    writeKey(range.lowerKey(), buffer);
    writeKey(range.upperKey(), buffer);
    Varints.writeInt(request.limit(), buffer.writeBoolean(range.reverse()));
  }

  static ReadRequest readReadRequest(ByteBuf buffer) {
    int timeoutMillis = readTimeout(Varints.readFlags(buffer, REQUEST_TIMEOUT), buffer);
    return new ReadRequest(
        Varints.readInt(buffer),
        Varints.readLong(buffer),
        Varints.readInt(buffer),
        readEnum(buffer, CONSISTENCIES),
        new RowRange(readKey(buffer), readKey(buffer), readKey(buffer), buffer.readBoolean()),
        Varints.readInt(buffer),
        timeoutMillis);
  }

  static void writeReadResponse(ReadResponse response, ByteBuf buffer) {
    WireFields.writePage(response.page(), buffer.writeLong(response.stalenessMillis()));
  }

  static ReadResponse readReadResponse(ByteBuf buffer) {
    long stalenessMillis = buffer.readLong();
    return new ReadResponse(WireFields.readPage(buffer), stalenessMillis);
  }

  static void writeCursorRequest(CursorRequest request, ByteBuf buffer) {
    buffer.writeInt(request.partition());
    writeEnum(request.producer().kind(), buffer);
    buffer.writeLong(request.producer().high()).writeLong(request.producer().low());
    writeEnum(request.consistency(), buffer);
  }

  static CursorRequest readCursorRequest(ByteBuf buffer) {
    return new CursorRequest(
        buffer.readInt(),
        new ProducerId(readEnum(buffer, PRODUCER_KINDS), buffer.readLong(), buffer.readLong()),
        readEnum(buffer, CONSISTENCIES));
  }

  static void writeCursorResponse(CursorResponse response, ByteBuf buffer) {
    buffer.writeLong(response.sequence()).writeLong(response.clock()).writeLong(response.digest());
    LostHorizon lostHorizon = response.lostHorizon();
    buffer.writeLong(lostHorizon.maxVersion()).writeLong(lostHorizon.restartTimeMillis());
    buffer.writeLong(lostHorizon.restartEpoch()).writeLong(response.roleVersion());
    CursorResponse.Load load = response.load();
    buffer.writeLong(load.epoch()).writeLong(load.rowVersion());
    buffer.writeLong(load.firstHashedSequence()).writeLong(load.releasedSequence());
  }

  static CursorResponse readCursorResponse(ByteBuf buffer) {
    return new CursorResponse(
        buffer.readLong(),
        buffer.readLong(),
        buffer.readLong(),
        new LostHorizon(buffer.readLong(), buffer.readLong(), buffer.readLong()),
        buffer.readLong(),
        new CursorResponse.Load(
            buffer.readLong(), buffer.readLong(), buffer.readLong(), buffer.readLong()));
  }

  static void writeCheckpointPage(CheckpointPage page, ByteBuf buffer) {
    buffer.writeInt(page.rowCount()).writeInt(page.byteCount()).writeLong(page.digest());
    WireFields.writePage(page.page(), buffer);
  }

  static CheckpointPage readCheckpointPage(ByteBuf buffer) {
    return new CheckpointPage(
        buffer.readInt(), buffer.readInt(), buffer.readLong(), WireFields.readPage(buffer));
  }

  private static void writeKey(byte @Nullable [] key, ByteBuf buffer) {
    writeNullable(key, buffer, WireFields::writeBytes);
  }

  private static byte @Nullable [] readKey(ByteBuf buffer) {
    return readNullable(buffer, WireFields::readBytes);
  }
}
