package io.batondb.protocol.cluster;

import org.jspecify.annotations.Nullable;

/**
 * An administrative request that has taken effect, other than a {@link RoleChange}.
 *
 * @param certificate the name in the caller's certificate; null without TLS, and for the pair's own
 *     actions
 * @param kind the command, such as {@code table drop}
 * @param target the table, link, server or cluster; may be empty
 * @param detail the other arguments; may be empty
 */
public record AdminAction(
    long timeMillis, @Nullable String certificate, String kind, String target, String detail) {
  private static final int MAX_TEXT_LENGTH = 200;

  public AdminAction {
    certificate = certificate == null ? null : truncate(certificate);
    target = truncate(target);
    detail = truncate(detail);
  }

  private static String truncate(String text) {
    return text.length() > MAX_TEXT_LENGTH ? text.substring(0, MAX_TEXT_LENGTH - 3) + "..." : text;
  }

  /** Returns the command with its target, such as {@code table drop scans}. */
  public String describe() {
    return (kind + " " + target).strip();
  }
}
