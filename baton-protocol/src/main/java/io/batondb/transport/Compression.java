package io.batondb.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.compression.Lz4FrameEncoder;

/**
 * LZ4 for the STREAM lane. A separate class, so that clients run without the optional libraries.
 */
final class Compression {
  private Compression() {}

  /** Compresses all that is written from now on. Each flush ends a block. */
  static void addEncoder(ChannelPipeline pipeline) {
    pipeline.addLast(new Lz4FrameEncoder());
  }

  static void addDecoder(ChannelPipeline pipeline) {
    pipeline.addLast(new BlockDecoder());
  }

  /** Call when the socket reads again, but not from inside a read. */
  static void resumeDecoder(ChannelPipeline pipeline) {
    ChannelHandlerContext context = pipeline.context(BlockDecoder.class);
    if (context != null) {
      ((BlockDecoder) context.handler()).resumeDecoding(context);
    }
  }
}
