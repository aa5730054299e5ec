package io.batondb.verification.drivers;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.internal.core.protocol.ByteBufPrimitiveCodec;
import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.FrameCodec;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.Ready;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;

/** A blocking connection that sends any bytes, and decodes the responses. */
record RawConnection(Socket socket) implements AutoCloseable {
  static final int HEADER_BYTES = 9;
  static final int LENGTH_OFFSET = 5;

  private static final FrameCodec<ByteBuf> CODEC =
      FrameCodec.defaultClient(
          new ByteBufPrimitiveCodec(new UnpooledByteBufAllocator(/* preferDirect= */ false)),
          Compressor.none());

  static byte[] encodeRequest(Message message) {
    ByteBuf frame =
        CODEC.encode(
            Frame.forRequest(
                4, 1, false, Map.of("baton-timeout", CqlPair.encodeText("50s")), message));
    byte[] bytes = ByteBufUtil.getBytes(frame);
    frame.release();
    return bytes;
  }

  RawConnection sendStartup() throws IOException {
    assertThat(call(new Startup())).isInstanceOf(Ready.class);
    return this;
  }

  Message call(Message request) throws IOException {
    return call(encodeRequest(request));
  }

  Message call(byte[] request) throws IOException {
    socket.getOutputStream().write(request);
    return readResponse();
  }

  Message readResponse() throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    byte[] header = new byte[HEADER_BYTES];
    input.readFully(header);
    byte[] frame =
        Arrays.copyOf(header, HEADER_BYTES + ByteBuffer.wrap(header).getInt(LENGTH_OFFSET));
    input.readFully(frame, HEADER_BYTES, frame.length - HEADER_BYTES);
    return CODEC.decode(Unpooled.wrappedBuffer(frame)).message;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
