package io.batondb.transport;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/** Reads the first TLS record of a connection, without consuming it. See RFC 8446, 4.1.2. */
final class ClientHello {
  /** A server offers this application protocol. It only sets the order, and grants nothing. */
  static final String SERVER_PROTOCOL = "batondb-server";

  private static final int HANDSHAKE_RECORD_TYPE = 22;
  private static final int RECORD_LENGTH_OFFSET = 3;
  private static final int RECORD_HEADER_BYTES = 5;

  /** The handshake header, the version and the random value. */
  private static final int FIXED_BYTES = 4 + 2 + 32;

  private static final int ALPN_EXTENSION_TYPE = 16;

  private ClientHello() {}

  /** {@code input} must have at least one byte. */
  static boolean isHandshake(ByteBuf input) {
    return input.getByte(input.readerIndex()) == HANDSHAKE_RECORD_TYPE;
  }

  static boolean hasWholeRecord(ByteBuf input) {
    return input.isReadable(RECORD_HEADER_BYTES)
        && input.isReadable(
            RECORD_HEADER_BYTES
                + input.getUnsignedShort(input.readerIndex() + RECORD_LENGTH_OFFSET));
  }

  /** Returns false for a malformed record too, which TLS then refuses. */
  static boolean offersServerProtocol(ByteBuf input) {
    ByteBuf hello = input.slice();
    try {
      hello.skipBytes(RECORD_HEADER_BYTES + FIXED_BYTES);
      // The session id, the cipher suites, the compression methods, and the extensions' length.
      hello.skipBytes(hello.readUnsignedByte());
      hello.skipBytes(hello.readUnsignedShort());
      hello.skipBytes(hello.readUnsignedByte() + Short.BYTES);
      while (hello.isReadable()) {
        int type = hello.readUnsignedShort();
        int length = hello.readUnsignedShort();
        if (type == ALPN_EXTENSION_TYPE) {
          int nameLength = hello.skipBytes(Short.BYTES).readUnsignedByte();
          return SERVER_PROTOCOL.equals(hello.readString(nameLength, StandardCharsets.US_ASCII));
        }
        hello.skipBytes(length);
      }
      return false;
    } catch (IndexOutOfBoundsException e) {
      return false;
    }
  }
}
