package io.batondb.transport.security;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Names;
import io.batondb.protocol.Permission;
import java.util.Optional;

/**
 * A permission in the pair named {@code pair}. A certificate lists its grants as URI subject
 * alternative names.
 */
public record Grant(String pair, Permission permission) {
  private static final String URI_PREFIX = "urn:batondb:";

  public Grant {
    Names.validate("pair", pair);
  }

  /**
   * Returns the grant that {@code uri} names. Any other URI, and an unknown permission, grant
   * nothing.
   */
  static Optional<Grant> findInUri(String uri) {
    int separator = uri.lastIndexOf(':');
    if (!uri.startsWith(URI_PREFIX) || separator < URI_PREFIX.length()) {
      return Optional.empty();
    }
    try {
      return Permission.find(uri.substring(separator + 1))
          .map(permission -> new Grant(uri.substring(URI_PREFIX.length(), separator), permission));
    } catch (BatonException e) {
      return Optional.empty();
    }
  }

  public String toUri() {
    return URI_PREFIX + this;
  }

  @Override
  public String toString() {
    return pair + ":" + permission;
  }
}
