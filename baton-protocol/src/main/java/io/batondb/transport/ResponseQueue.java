package io.batondb.transport;

import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.ReplayCheckRequest;
import io.netty.buffer.ByteBuf;
import java.util.LinkedList;
import java.util.List;
import java.util.Queue;

/**
 * The messages for a client that wait for its socket. They are encoded only once it takes more,
 * because thousands of them may share one catalog or status. Confined to the socket's loop.
 */
final class ResponseQueue {
  private static final int MESSAGE_OVERHEAD_BYTES = 256;
  private static final int PARTITION_STATUS_BYTES = 256;

  /** A part ends with the message at which it reaches this size. */
  private static final int MAX_PART_BYTES = 256 << 10;

  @SuppressWarnings("JdkObsolete") // An ArrayDeque would keep the array of its longest backlog.
  private final Queue<Message> messages = new LinkedList<>();

  /** Returns the size that is assumed for {@code message} until it is encoded. */
  static long estimateBytes(Message message) {
    Message body = message instanceof Envelope envelope ? envelope.body() : message;
    long byteCount = (long) MESSAGE_OVERHEAD_BYTES + body.countPageBytes();
    if (body instanceof RelayRequest relay) {
      byteCount += relay.request().countPayloadBytes();
    } else if (body instanceof RelayRequest.Relayable request) {
      byteCount += request.countPayloadBytes();
    } else if (body instanceof Failure failure) {
      byteCount += failure.message().length();
    } else if (body instanceof AdminRequest.StatusResponse response) {
      for (PairStatus.ClusterStatus cluster : response.status().clusters().values()) {
        byteCount += (long) PARTITION_STATUS_BYTES * cluster.partitions().size();
      }
    } else if (body instanceof ReplayCheckRequest.Response check) {
      byteCount +=
          (long) MESSAGE_OVERHEAD_BYTES
              * (check.resentBatches().size() + check.contestedBatches().size());
    }
    return byteCount;
  }

  void addMessages(List<Message> added) {
    messages.addAll(added);
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  void clear() {
    messages.clear();
  }

  /** Moves the first messages to {@code buffer}, and returns the sum of their estimated sizes. */
  long encodePart(FrameCodec frames, ByteBuf buffer) {
    long estimatedBytes = 0;
    while (!messages.isEmpty() && buffer.readableBytes() < MAX_PART_BYTES) {
      Message message = messages.remove();
      estimatedBytes += estimateBytes(message);
      frames.encode(message, buffer);
    }
    return estimatedBytes;
  }
}
