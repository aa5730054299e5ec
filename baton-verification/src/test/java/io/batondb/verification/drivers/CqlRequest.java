package io.batondb.verification.drivers;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.util.Bytes;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One statement, or the statements of a BATCH message.
 *
 * @param batchType that of the message, or {@link #NO_BATCH}
 * @param pageSize negative for no paging
 */
record CqlRequest(List<Part> parts, byte batchType, int pageSize, int consistency) {
  static final byte NO_BATCH = -1;
  static final int NO_PAGING = -1;

  /** {@code values} may have null and {@link ProtocolConstants#UNSET_VALUE}. */
  record Part(String text, List<ByteBuffer> values, boolean isPrepared) {
    @Override
    @SuppressWarnings("ReferenceEquality") // The library marks an unset value by identity.
    public String toString() {
      return "%s%s %s"
          .formatted(
              isPrepared ? "(prepared) " : "",
              text,
              values.stream()
                  .map(value ->
                      value == ProtocolConstants.UNSET_VALUE ? "unset" : Bytes.toHexString(value))
                  .toList());
    }
  }

  CqlRequest withPageSize(int rowCount) {
    return new CqlRequest(parts, batchType, rowCount, consistency);
  }

  static CqlRequest forText(String text) {
    return new CqlRequest(
        List.of(new Part(text, List.of(), /* isPrepared= */ false)),
        NO_BATCH,
        NO_PAGING,
        ProtocolConstants.ConsistencyLevel.ONE);
  }
}
