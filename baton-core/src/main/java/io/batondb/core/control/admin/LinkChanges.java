package io.batondb.core.control.admin;

import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Names;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.TableBinding;
import io.batondb.protocol.cluster.UnlinkedTable;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The changes of a source's inbound links. Each returns its argument if there is nothing to do. */
final class LinkChanges {
  private static final int MAX_LINK_COUNT = 16;
  private static final int MAX_LIST_SIZE = 1024;

  /** Keeps the document within the role store's limit of 1 MB. */
  private static final int MAX_UNLINKED_TABLE_COUNT = 4096;

  private LinkChanges() {}

  static InboundLinks createLink(
      InboundLinks stored,
      Catalog catalog,
      RoleRecord roles,
      AdminRequest.CreateLink request,
      LongSupplier getTimeMicros) {
    InboundLink link =
        request.link().withSkipTime(request.link().skipBeforeMicros(), getTimeMicros);
    validateLink(link, roles);
    List<TableBinding> bindings =
        acceptStaleRows(stored.bindings(), catalog, link, request.acceptedTables(), getTimeMicros);
    InboundLink existing = stored.findLink(link.name());
    if (existing != null) {
      if (!existing
          .withPaused(link.paused())
          .withSkipTime(existing.skipBeforeMicros(), link::skipSetAtMicros)
          .equals(link)) {
        throw BatonException.conflict(
            "link=%s exists with other settings: %s", link.name(), existing);
      }
      return stored.withBindings(bindings);
    }
    for (InboundLink other : stored.links()) {
      // Two links of one table and target would share their producers.
      if (other.targetPairId().equals(link.targetPairId())
          && (link.tables().isEmpty() || link.tables().stream().anyMatch(other::includesTable))) {
        throw BatonException.conflict(
            "link=%s already pushes tables=%s to targetPairId=%s; a table can have one link to a target",
            other.name(), other.tables().isEmpty() ? "all" : other.tables(), other.targetPairId());
      }
    }
    if (stored.links().size() >= MAX_LINK_COUNT) {
      throw BatonException.invalid("the source has reached the limit of %d links", MAX_LINK_COUNT);
    }
    requireNoMissedDeletes(stored, catalog, request);
    for (String name : stored.listTablesWithMissedDeletes(link, catalog)) {
      bindings.replaceAll(binding ->
          binding.hasName(link.targetPairId(), name)
              ? binding.withAcceptanceTime(getTimeMicros.getAsLong())
              : binding);
    }
    Set<Integer> linkedIds = collectTableIds(catalog, link::includesTable);
    return stored.withContents(
        Stream.concat(stored.links().stream(), Stream.of(link)).toList(),
        stored.unlinkedTables().stream()
            .filter(table ->
                !table.targetPairId().equals(link.targetPairId())
                    || !linkedIds.contains(table.tableId()))
            .toList(),
        bindings);
  }

  /** Returns the bindings, in which each of {@code names} has the source's current table. */
  private static List<TableBinding> acceptStaleRows(
      List<TableBinding> stored,
      Catalog catalog,
      InboundLink link,
      List<String> names,
      LongSupplier getTimeMicros) {
    var bindings = new ArrayList<>(stored);
    for (String name : names) {
      Table table = link.includesTable(name) ? catalog.findTable(name) : null;
      if (table == null) {
        throw BatonException.invalid(
            "table=%s is not a table of link=%s in the source; correct --accept-stale-rows",
            name, link.name());
      }
      bindings.replaceAll(binding ->
          binding.hasName(link.targetPairId(), name)
              ? binding.acceptStaleRows(table.id(), link, getTimeMicros)
              : binding);
    }
    return bindings;
  }

  /** Returns the bindings, in which the tables of {@code link} keep its skip time. */
  private static List<TableBinding> recordSkipTime(InboundLinks stored, InboundLink link) {
    return stored.bindings().stream()
        .map(binding ->
            binding.targetPairId().equals(link.targetPairId())
                    && link.includesTable(binding.table())
                ? binding.withSkipTime(link.skipBeforeMicros())
                : binding)
        .toList();
  }

  private static void requireNoMissedDeletes(
      InboundLinks stored, Catalog catalog, AdminRequest.CreateLink request) {
    List<String> tables =
        stored.listTablesWithMissedDeletes(request.link(), catalog).stream()
            .filter(table -> !request.acceptedTables().contains(table))
            .toList();
    if (!tables.isEmpty()) {
      throw new BatonException(
          ErrorCode.CONFLICT,
          "the source has collected tombstones of tables=%s, or run 'baton repair-time', since their last link to targetPairId=%s was dropped, so the target could keep rows that the source has deleted or replaced; drop these tables in the target and create them again, or pass --accept-stale-rows %s"
              .formatted(tables, request.link().targetPairId(), String.join(",", tables)));
    }
  }

  private static Set<Integer> collectTableIds(Catalog catalog, Predicate<String> includesName) {
    return catalog.tables().stream()
        .filter(table -> includesName.test(table.name()))
        .map(Table::id)
        .collect(Collectors.toCollection(TreeSet::new));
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

  static InboundLinks updateLink(
      InboundLinks stored,
      Catalog catalog,
      AdminRequest.UpdateLink update,
      LongSupplier getTimeMicros) {
    InboundLink link = stored.findLink(update.name());
    if (link == null) {
      throw new BatonException(
          ErrorCode.NOT_FOUND,
          "link=%s does not exist; see 'baton inbound list'".formatted(update.name()));
    }
    Long skipBeforeMicros = update.skipBeforeMicros();
    InboundLink next =
        (skipBeforeMicros == null ? link : link.withSkipTime(skipBeforeMicros, getTimeMicros))
            .withPaused(update.paused());
    List<TableBinding> bindings =
        next.skipBeforeMicros() < link.skipBeforeMicros()
            ? recordSkipTime(stored, link)
            : stored.bindings();
    return stored.withContents(
        stored.links().stream().map(other -> other.equals(link) ? next : other).toList(),
        stored.unlinkedTables(),
        acceptStaleRows(bindings, catalog, next, update.acceptedTables(), getTimeMicros));
  }

  /** Records the link's tables as unlinked, and forgets those that the source has dropped. */
  static InboundLinks dropLink(InboundLinks stored, Catalog catalog, String name, long nowMicros) {
    InboundLink link = stored.findLink(name);
    if (link == null) {
      return stored;
    }
    Set<Integer> existingIds = collectTableIds(catalog, _ -> true);
    List<UnlinkedTable> unlinkedTables =
        Stream.concat(
                stored.unlinkedTables().stream()
                    .filter(table -> existingIds.contains(table.tableId())),
                collectTableIds(catalog, link::includesTable).stream()
                    .map(tableId ->
                        new UnlinkedTable(link.targetPairId(), tableId, nowMicros, false, false)))
            .toList();
    if (unlinkedTables.size() > MAX_UNLINKED_TABLE_COUNT) {
      throw BatonException.invalid(
          "dropping link=%s would leave %d tables of dropped links, above the limit of %d; pause it, or drop unused tables",
          name, unlinkedTables.size(), MAX_UNLINKED_TABLE_COUNT);
    }
    return stored.withContents(
        stored.links().stream().filter(other -> !other.equals(link)).toList(),
        unlinkedTables,
        recordSkipTime(stored, link));
  }
}
