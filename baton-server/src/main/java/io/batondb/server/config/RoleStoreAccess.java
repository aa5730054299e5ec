package io.batondb.server.config;

import io.batondb.protocol.BatonException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Where a pair's documents are.
 *
 * @param members the client addresses of all members of the ZooKeeper ensemble
 * @param nearMembers the members in the reader's own site, which it prefers; may be empty
 * @param rootPath the absolute ZooKeeper path that holds this pair and no other
 */
public record RoleStoreAccess(List<String> members, List<String> nearMembers, String rootPath) {
  private static final Pattern ROOT_PATH = Pattern.compile("(?!/zookeeper(/|$))(/\\w[\\w.-]*)+");

  public RoleStoreAccess {
    members = ConfigChecks.copyNonEmpty("members", members);
    members.forEach(member -> ConfigChecks.requireAddress("members", member));
    ConfigChecks.requireDistinct("members", members.stream());
    nearMembers = Objects.requireNonNullElse(nearMembers, List.of());
    for (String member : nearMembers) {
      if (member == null || !members.contains(member)) {
        throw BatonException.invalid("nearMembers=%s is not one of members=%s", member, members);
      }
    }
    nearMembers = List.copyOf(nearMembers);
    if (!ROOT_PATH.matcher(ConfigChecks.requirePresent("rootPath", rootPath)).matches()) {
      throw BatonException.invalid(
          "rootPath=%s must be an absolute path outside /zookeeper, such as /baton/orders",
          rootPath);
    }
  }
}
