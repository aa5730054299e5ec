package io.batondb.protocol.cluster;

import io.batondb.protocol.message.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All links of a source. They share one document, so a server knows when it has them all.
 *
 * @param version the role store's version of this document
 */
public record InboundLinks(String pairId, long version, List<InboundLink> links)
    implements Message {
  public @Nullable InboundLink findLink(String name) {
    return links.stream().filter(link -> link.name().equals(name)).findFirst().orElse(null);
  }
}
