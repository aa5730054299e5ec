package io.batondb.core.message;

import io.batondb.core.message.PeerMessage.DiskQuery;
import io.batondb.core.message.PeerMessage.DiskResponse;
import io.batondb.core.message.PeerMessage.DrainNotice;
import io.batondb.core.message.PeerMessage.Heartbeat;
import io.batondb.core.message.PeerMessage.Hello;
import io.batondb.core.message.PeerMessage.JoinRequest;
import io.batondb.core.message.PeerMessage.RaftEnvelope;
import io.batondb.core.message.PeerMessage.Report;
import io.batondb.core.message.PeerMessage.ReportRequest;
import io.batondb.core.message.PeerMessage.SnapshotOffer;
import io.batondb.core.message.PeerMessage.SnapshotPage;
import io.batondb.core.message.PeerMessage.SnapshotRequest;
import io.batondb.core.message.PeerMessage.Stamp;
import io.batondb.core.message.PeerMessage.StreamProgress;
import io.batondb.core.message.PeerMessage.StreamPush;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.protocol.wire.WireFields;
import io.batondb.raft.RaftMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** The wire encoding of the messages between servers. */
public final class PeerMessages {
  /** Encodes the messages of clients and of servers. */
  public static final MessageCodec CODEC =
      MessageCodec.createBuilder()
          .addJson(100, Hello.class)
          .addBinary(125, Probe.class, Probe::writeTo, Probe::readFrom)
          .addBinary(
              101, Heartbeat.class, PeerMessages::writeHeartbeat, PeerMessages::readHeartbeat)
          .addBinary(102, RaftEnvelope.class, PeerMessages::writeRaft, PeerMessages::readRaft)
          .addBinary(103, StreamPush.class, PeerMessages::writePush, PeerMessages::readPush)
          .addBinary(
              104, StreamProgress.class, PeerMessages::writeProgress, PeerMessages::readProgress)
          .addJson(130, PeerMessage.ClockRequest.class)
          .addJson(131, PeerMessage.ClockResponse.class)
          .addJson(145, PeerMessage.StreamQuery.class)
          .addJson(146, PeerMessage.StreamSummary.class)
          .addJson(170, PeerMessage.CopyListRequest.class)
          .addJson(171, PeerMessage.CopyList.class)
          .addJson(172, Recoveries.class)
          .addJson(105, DrainNotice.class)
          .addJson(181, SwitchoverMessage.PauseLogRequest.class)
          .addJson(182, SwitchoverMessage.PauseLog.class)
          .addJson(183, SwitchoverMessage.MarkerRequest.class)
          .addJson(184, SwitchoverMessage.MarkerResponse.class)
          .addJson(106, ReportRequest.class)
          .addUnorderedJson(107, Report.class)
          .addJson(252, PerformanceMessage.Request.class)
          .addJson(253, PerformanceMessage.Sample.class)
          .addJson(114, PeerMessage.MemberRemoval.class)
          .addJson(120, PeerMessage.LostRangeOffer.class)
          .addJson(121, PeerMessage.LogStart.class)
          .addJson(140, PeerMessage.DamageNotice.class)
          .addJson(108, JoinRequest.class)
          .addJson(160, LoadChangeLog.class)
          .addJson(161, PeerMessage.DefinitionRequest.class)
          .addJson(162, PeerMessage.DefinitionResponse.class)
          .addJson(109, DiskQuery.class)
          .addJson(110, DiskResponse.class)
          .addJson(410, ResumeMessage.Notice.class)
          .addJson(411, ResumeMessage.Stored.class)
          .addJson(135, PeerMessage.DiskObjection.class)
          .addJson(111, SnapshotOffer.class)
          .addJson(112, SnapshotRequest.class)
          .addJson(190, PeerMessage.SnapshotProbe.class)
          .addJson(197, PeerMessage.SnapshotRefusal.class)
          .addJson(230, PeerMessage.SnapshotDelegation.class)
          .addJson(231, PeerMessage.StagingReport.class)
          .addBinary(
              113,
              SnapshotPage.class,
              PeerMessages::writeSnapshotPage,
              PeerMessages::readSnapshotPage)
          .build();

  private PeerMessages() {}

  private static void writeHeartbeat(Heartbeat heartbeat, ByteBuf output) {
    output
        .writeLong(heartbeat.roleVersion())
        .writeInt(heartbeat.roleChecksum())
        .writeLong(heartbeat.topologyVersion());
    heartbeat.definitions().writeTo(output);
    output
        .writeBoolean(heartbeat.roleStoreConnected())
        .writeInt(heartbeat.controllerVote().controllerId())
        .writeBoolean(heartbeat.controllerVote().hearsOtherCluster())
        .writeBoolean(heartbeat.acceptsLeadership());
    heartbeat.diskSpace().writeTo(output);
    output.writeLong(heartbeat.cursorBudgetBytes());
    WireFields.writeBytes(heartbeat.servingPartitions().toByteArray(), output);
    output.writeLong(heartbeat.durableSequence());
    output.writeLong(heartbeat.stamp().runId()).writeLong(heartbeat.stamp().nanos());
    output
        .writeLong(heartbeat.echo().runId())
        .writeLong(heartbeat.echo().nanos())
        .writeLong(heartbeat.echoDelayNanos());
    ClockStamp clock = heartbeat.clock();
    output.writeLong(clock.wallMicros()).writeLong(clock.agreedMicros());
    output
        .writeByte(clock.quality().ordinal())
        .writeInt(clock.acceptanceCount())
        .writeBoolean(clock.healthy());
  }

  private static Heartbeat readHeartbeat(ByteBuf input) {
    return new Heartbeat(
        input.readLong(),
        input.readInt(),
        input.readLong(),
        DefinitionState.readFrom(input),
        input.readBoolean(),
        new PeerMessage.ControllerVote(input.readInt(), input.readBoolean()),
        input.readBoolean(),
        DiskSpace.readFrom(input),
        input.readLong(),
        BitSet.valueOf(WireFields.readBytes(input)),
        input.readLong(),
        new Stamp(input.readLong(), input.readLong()),
        new Stamp(input.readLong(), input.readLong()),
        input.readLong(),
        new ClockStamp(
            input.readLong(),
            input.readLong(),
            TimeQuality.values()[input.readByte()],
            input.readInt(),
            input.readBoolean()));
  }

  private static void writeRaft(RaftEnvelope envelope, ByteBuf output) {
    output
        .writeInt(envelope.partition())
        .writeLong(envelope.fromMemberId())
        .writeLong(envelope.toMemberId());
    output.writeLong(envelope.durableSequence());
    StandbyWait wait = envelope.standbyWait();
    output.writeBoolean(wait.epoch() != 0);
    if (wait.epoch() != 0) {
      output.writeLong(wait.epoch()).writeLong(wait.position());
    }
    int length = envelope.message().getEncodedSize();
    envelope
        .message()
        .writeTo(output.ensureWritable(length).nioBuffer(output.writerIndex(), length));
    output.writerIndex(output.writerIndex() + length);
  }

  private static RaftEnvelope readRaft(ByteBuf input) {
    int partition = input.readInt();
    long fromMemberId = input.readLong();
    long toMemberId = input.readLong();
    long durableSequence = input.readLong();
    StandbyWait wait =
        input.readBoolean()
            ? new StandbyWait(input.readLong(), input.readLong())
            : StandbyWait.NONE;
    ByteBuffer body = input.nioBuffer();
    int start = body.position();
    RaftMessage message = RaftMessage.readFrom(body);
    input.skipBytes(body.position() - start);
    return new RaftEnvelope(partition, fromMemberId, toMemberId, durableSequence, message, wait);
  }

  private static void writePush(StreamPush push, ByteBuf output) {
    output
        .writeInt(push.partition())
        .writeLong(push.session())
        .writeLong(push.previousPosition())
        .writeBytes(push.records());
  }

  private static StreamPush readPush(ByteBuf input) {
    return new StreamPush(
        input.readInt(),
        input.readLong(),
        input.readLong(),
        ByteBufUtil.getBytes(input.readSlice(input.readableBytes())));
  }

  private static void writeProgress(StreamProgress progress, ByteBuf output) {
    output
        .writeInt(progress.partition())
        .writeLong(progress.term())
        .writeLong(progress.tailPosition());
    progress.applied().writeTo(output);
    progress.witnessed().writeTo(output);
    output.writeLong(progress.appliedByteCount()).writeLong(progress.appliedTimeMillis());
    output
        .writeLong(progress.rejectedSession())
        .writeLong(progress.roleEpoch())
        .writeBoolean(progress.needsSnapshot())
        .writeBoolean(progress.fetching())
        .writeBoolean(progress.forked())
        .writeLong(progress.echo().runId())
        .writeLong(progress.echo().nanos());
    progress.lastFuturePoint().writeTo(output);
  }

  private static StreamProgress readProgress(ByteBuf input) {
    return new StreamProgress(
        input.readInt(),
        input.readLong(),
        input.readLong(),
        StreamPoint.readFrom(input),
        StreamPoint.readFrom(input),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        new Stamp(input.readLong(), input.readLong()),
        StreamPoint.readFrom(input));
  }

  private static void writeSnapshotPage(SnapshotPage page, ByteBuf output) {
    page.cursor().writeTo(output.writeInt(page.partition()).writeLong(page.attemptId()));
    WireFields.writeBytes(page.data(), output);
    output.writeBoolean(page.last());
  }

  private static SnapshotPage readSnapshotPage(ByteBuf input) {

    return new SnapshotPage(
        input.readInt(),
        input.readLong(),
        SnapshotCursor.readFrom(input),
        WireFields.readBytes(input),
        input.readBoolean());
  }
}
