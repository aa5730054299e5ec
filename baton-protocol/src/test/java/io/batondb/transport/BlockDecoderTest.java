package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BlockDecoderTest {
  private static final int BLOCK_BYTES = 64 << 10;

  private final EmbeddedChannel socket = new EmbeddedChannel();
  private int decodedBytes;

  @BeforeEach
  void pauseAfterEachBlock() {
    Compression.addDecoder(socket.pipeline());
    socket
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf block) {
                decodedBytes += block.readableBytes();
                socket.config().setAutoRead(false);
              }
            });
  }

  @AfterEach
  void closeSocket() {
    socket.finishAndReleaseAll();
  }

  private static ByteBuf compressZeros(int byteCount) {
    var encoder = new EmbeddedChannel();
    Compression.addEncoder(encoder.pipeline());
    encoder.writeOutbound(Unpooled.wrappedBuffer(new byte[byteCount]));
    ByteBuf blocks = encoder.readOutbound();
    encoder.finishAndReleaseAll();
    return blocks;
  }

  @Test
  void blocksStayCompressedWhileTheSocketDoesNotRead() {
    socket.writeInbound(compressZeros(100 * BLOCK_BYTES));

    for (int blockCount = 1; blockCount <= 100; blockCount++) {
      assertThat(decodedBytes).isEqualTo(blockCount * BLOCK_BYTES);
      socket.config().setAutoRead(true);
      Compression.resumeDecoder(socket.pipeline());
    }
  }

  @Test
  void oversizedBlockIsRefusedByItsHeader() {
    ByteBuf block = compressZeros(BLOCK_BYTES).setByte(8, 0x2f).setIntLE(13, 32 << 20);

    assertThatThrownBy(() -> socket.writeInbound(block))
        .hasMessageContaining("length=33554432 exceeds limit=65536");
  }
}
