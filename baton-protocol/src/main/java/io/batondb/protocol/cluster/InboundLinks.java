package io.batondb.protocol.cluster;

import io.batondb.protocol.PairDocument;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Table;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All links of a source. They share one document, so a server knows when it has them all.
 *
 * @param version the role store's version of this document
 * @param unlinkedTables the tables of dropped links that no new link has taken over
 * @param bindings at most one for each target and table name
 */
public record InboundLinks(
    String pairId,
    long version,
    List<InboundLink> links,
    List<UnlinkedTable> unlinkedTables,
    List<TableBinding> bindings)
    implements PairDocument {
  /** An older document has no {@code unlinkedTables} or no {@code bindings}. */
  public InboundLinks {
    unlinkedTables = Objects.requireNonNullElse(unlinkedTables, List.of());
    bindings = Objects.requireNonNullElse(bindings, List.of());
  }

  /** Creates the document of a source that has sent no row. */
  public InboundLinks(
      String pairId, long version, List<InboundLink> links, List<UnlinkedTable> unlinkedTables) {
    this(pairId, version, links, unlinkedTables, List.of());
  }

  public @Nullable InboundLink findLink(String name) {
    return links.stream().filter(link -> link.name().equals(name)).findFirst().orElse(null);
  }

  /** Returns the next version of this document, or this one if nothing differs. */
  public InboundLinks withContents(List<InboundLink> nextLinks, List<UnlinkedTable> nextUnlinked) {
    return withContents(nextLinks, nextUnlinked, bindings);
  }

  /** Like {@link #withContents(List, List)}, and replaces the bindings too. */
  public InboundLinks withContents(
      List<InboundLink> nextLinks,
      List<UnlinkedTable> nextUnlinked,
      List<TableBinding> nextBindings) {
    return nextLinks.equals(links)
            && nextUnlinked.equals(unlinkedTables)
            && nextBindings.equals(bindings)
        ? this
        : new InboundLinks(pairId, version + 1, nextLinks, nextUnlinked, nextBindings);
  }

  public InboundLinks withBindings(List<TableBinding> nextBindings) {
    return withContents(links, unlinkedTables, nextBindings);
  }

  /**
   * Returns the names of the tables whose deletes the new {@code link} could miss, or whose writes
   * could lose against older rows in the target.
   */
  public List<String> listTablesWithMissedDeletes(InboundLink link, Catalog sourceCatalog) {
    Set<Integer> tableIds =
        unlinkedTables.stream()
            .filter(table ->
                (table.tombstonesCollected() || table.timeRepaired())
                    && table.targetPairId().equals(link.targetPairId()))
            .map(UnlinkedTable::tableId)
            .collect(Collectors.toSet());
    return sourceCatalog.tables().stream()
        .filter(table -> tableIds.contains(table.id()) && link.includesTable(table.name()))
        .map(Table::name)
        .toList();
  }
}
