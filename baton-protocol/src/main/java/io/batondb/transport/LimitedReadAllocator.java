package io.batondb.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Sizes one socket's reads like Netty's default, but within a limit that may change at any time.
 */
public final class LimitedReadAllocator extends AdaptiveRecvByteBufAllocator {
  /** Netty's default for sockets, which it applies only to its own allocator. */
  private static final int MAX_READS_PER_EVENT = 16;

  private IntSupplier getMaxReadBytes;

  /** It must be installed before the socket's first read. */
  public LimitedReadAllocator(IntSupplier getMaxReadBytes) {
    this.getMaxReadBytes = getMaxReadBytes;
    maxMessagesPerRead(MAX_READS_PER_EVENT);
  }

  /** Replaces the limit of {@code socket}, which has an allocator of this class. */
  static void setLimit(Channel socket, IntSupplier getMaxReadBytes) {
    socket.config().<LimitedReadAllocator>getRecvByteBufAllocator().getMaxReadBytes =
        getMaxReadBytes;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new LimitedHandle((ExtendedHandle) super.newHandle());
  }

  private final class LimitedHandle extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle adaptive;

    LimitedHandle(ExtendedHandle adaptive) {
      super(adaptive);
      this.adaptive = adaptive;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      return allocator.ioBuffer(Math.min(guess(), getMaxReadBytes.getAsInt()));
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
      return adaptive.continueReading(mayHaveMoreData);
    }
  }
}
