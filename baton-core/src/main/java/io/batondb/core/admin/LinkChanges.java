package io.batondb.core.admin;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Names;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.net.Address;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The changes of a source's inbound links. Each returns its argument if there is nothing to do. */
final class LinkChanges {
  private static final int MAX_LINK_COUNT = 16;
  private static final int MAX_LIST_SIZE = 1024;

  private LinkChanges() {}

  static InboundLinks createLink(InboundLinks stored, RoleRecord roles, InboundLink link) {
    validateLink(link, roles);
    InboundLink existing = stored.findLink(link.name());
    if (existing != null) {
      if (!existing.withState(link.paused(), existing.skipBeforeMicros()).equals(link)) {
        throw new BatonException(
            ErrorCode.CONFLICT,
            "link=%s exists with other settings: %s".formatted(link.name(), existing));
      }
      return stored;
    }
    for (InboundLink other : stored.links()) {
      // Two links of one table and target would share their producers.
      if (other.targetPairId().equals(link.targetPairId())
          && (link.tables().isEmpty() || link.tables().stream().anyMatch(other::includesTable))) {
        throw new BatonException(
            ErrorCode.CONFLICT,
            "link=%s already pushes tables=%s to targetPairId=%s; a table can have one link to a target"
                .formatted(
                    other.name(),
                    other.tables().isEmpty() ? "all" : other.tables(),
                    other.targetPairId()));
      }
    }
    if (stored.links().size() >= MAX_LINK_COUNT) {
      throw BatonException.invalid("the source has reached the limit of %d links", MAX_LINK_COUNT);
    }
    return replaceLinks(stored, Stream.concat(stored.links().stream(), Stream.of(link)));
  }

  private static void validateLink(InboundLink link, RoleRecord roles) {
    Names.validate("link", link.name());
    link.tables().forEach(table -> Names.validate("table", table));
    link.targetSeeds().forEach(seed -> Address.parse("targetSeeds", seed));
    if (link.targetSeeds().isEmpty()
        || link.targetSeeds().size() > MAX_LIST_SIZE
        || link.tables().size() > MAX_LIST_SIZE) {
      throw BatonException.invalid(
          "a link needs 1 to %d targetSeeds and at most as many tables, found %d and %d",
          MAX_LIST_SIZE, link.targetSeeds().size(), link.tables().size());
    }
    if (roles.roles().size() > 1) {
      throw BatonException.invalid(
          "the source of a link must be a single cluster, but pair=%s has clusters=%s: a failover would reuse the stream positions that the target has recorded",
          roles.pairName(), roles.roles().keySet());
    }
    if (link.targetPairId().equals(roles.pairId())) {
      throw BatonException.invalid("targetPairId=%s is the source itself", link.targetPairId());
    }
  }

  static InboundLinks updateLink(InboundLinks stored, AdminRequest.UpdateLink update) {
    InboundLink link = stored.findLink(update.name());
    if (link == null) {
      throw new BatonException(
          ErrorCode.NOT_FOUND,
          "link=%s does not exist; see 'baton inbound list'".formatted(update.name()));
    }
    InboundLink next =
        link.withState(
            update.paused(),
            Objects.requireNonNullElse(update.skipBeforeMicros(), link.skipBeforeMicros()));
    return replaceLinks(
        stored, stored.links().stream().map(other -> other.equals(link) ? next : other));
  }

  static InboundLinks dropLink(InboundLinks stored, String name) {
    return replaceLinks(stored, stored.links().stream().filter(link -> !link.name().equals(name)));
  }

  private static InboundLinks replaceLinks(InboundLinks stored, Stream<InboundLink> links) {
    List<InboundLink> next = links.toList();
    return next.equals(stored.links())
        ? stored
        : new InboundLinks(stored.pairId(), stored.version() + 1, next);
  }
}
