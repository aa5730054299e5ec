package io.batondb.protocol;

import java.util.Set;
import java.util.TreeSet;

/** The other end of an accepted connection, with its permissions in this server's pair. */
public record Caller(String name, Set<Permission> permissions) {
  /** Every caller of a server without TLS. */
  public static final Caller UNRESTRICTED = new Caller("unrestricted", Set.of(Permission.SERVER));

  /** A caller without a certificate. */
  public static final Caller ANONYMOUS = new Caller("(anonymous)", Set.of());

  public Caller {
    permissions = Set.copyOf(permissions);
  }

  public boolean hasPermission(Permission permission) {
    return permissions.contains(Permission.SERVER)
        || permissions.contains(permission)
        || (permission == Permission.MONITOR && !permissions.isEmpty());
  }

  /**
   * Returns the error for {@code action}, which needs a {@code permission} that this caller lacks.
   */
  public BatonException createRefusal(Permission permission, String action) {
    if (equals(ANONYMOUS)) {
      return new BatonException(
          ErrorCode.UNAUTHENTICATED,
          "%s needs a client certificate with permission=%s".formatted(action, permission));
    }
    return new BatonException(
        ErrorCode.FORBIDDEN,
        "%s needs permission=%s, but certificate=%s has permissions=%s in this pair"
            .formatted(action, permission, name, new TreeSet<>(permissions)));
  }
}
