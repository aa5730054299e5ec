package io.batondb.core.node.metrics;

import io.batondb.protocol.Message;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.WriteRequest;
import org.jspecify.annotations.Nullable;

/** What a request is counted under: its write path, or the consistency of its read. */
public enum RequestKind {
  CLIENT_WRITE("client"),
  LOAD_WRITE("load"),
  INBOUND_WRITE("inbound"),
  STRONG_READ("strong"),
  STALE_READ("stale");

  private final String label;

  RequestKind(String label) {
    this.label = label;
  }

  public String getLabel() {
    return label;
  }

  public boolean isWrite() {
    return this != STRONG_READ && this != STALE_READ;
  }

  /** Returns null unless {@code request} writes or reads rows. */
  static @Nullable RequestKind findKind(Message request) {
    if (request instanceof WriteRequest write) {
      return switch (write.batch().producer().kind()) {
        case CLIENT, NAMED -> CLIENT_WRITE;
        case LOAD -> LOAD_WRITE;
        case INBOUND -> INBOUND_WRITE;
      };
    }
    if (request instanceof ReadRequest read) {
      return read.consistency() == Consistency.STRONG ? STRONG_READ : STALE_READ;
    }
    return null;
  }
}
