package io.batondb.core.control.metadata;

import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.Json;

/**
 * A decoded document of the role store. {@code content} is immutable, so any thread may encode it.
 */
public record CachedDocument(String path, long version, Object content) {
  public RoleStore.Document encode() {
    return new RoleStore.Document(path, version, Json.encode(content));
  }
}
