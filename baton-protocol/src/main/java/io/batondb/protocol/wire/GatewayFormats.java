package io.batondb.protocol.wire;

import io.batondb.protocol.message.ClusterRead;
import io.batondb.protocol.message.FenceNotice;
import io.batondb.protocol.message.ForwardingNotice;
import io.batondb.protocol.message.GatewayStatus;
import io.batondb.protocol.message.LeaseRequest;

/** The type ids and encodings of the messages that only gateways send or receive. */
final class GatewayFormats {
  private GatewayFormats() {}

  static MessageCodec.Builder addFormats(MessageCodec.Builder builder) {
    return builder
        .addBinary(
            64,
            GatewayStatus.class,
            (status, buffer) ->
                buffer
                    .writeInt(status.requestIntervalMicros())
                    .writeInt(status.responseIntervalMicros())
                    .writeInt(status.writeLimit())
                    .writeInt(status.clientPercent())
                    .writeBoolean(status.available()),
            buffer ->
                new GatewayStatus(
                    buffer.readInt(),
                    buffer.readInt(),
                    buffer.readInt(),
                    buffer.readInt(),
                    buffer.readBoolean()))
        .addBinary(65, LeaseRequest.class, (request, buffer) -> {}, buffer -> new LeaseRequest())
        .addBinary(
            66,
            LeaseRequest.Response.class,
            (lease, buffer) -> buffer.writeLong(lease.remainingNanos()).writeLong(lease.minEpoch()),
            buffer -> new LeaseRequest.Response(buffer.readLong(), buffer.readLong()))
        .addBinary(
            68, ForwardingNotice.class, (notice, buffer) -> {}, buffer -> new ForwardingNotice())
        .addBinary(301, FenceNotice.class, (notice, buffer) -> {}, buffer -> new FenceNotice())
        .addBinary(
            67,
            ClusterRead.class,
            (request, buffer) -> {
              WireFields.writeString(request.cluster(), buffer);
              PartitionFormats.writeReadRequest(request.read(), buffer);
            },
            buffer ->
                new ClusterRead(
                    WireFields.readString(buffer), PartitionFormats.readReadRequest(buffer)));
  }
}
