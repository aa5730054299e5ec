package io.batondb.client;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.routing.Router;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.Table;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds tables in the catalog. A table or column that the view lacks may just have been created, so
 * the catalog is fetched once before a request fails.
 */
final class TableResolver {
  /** A request for {@code table}, which should have {@code columns}. */
  record Lookup(
      String table,
      Collection<String> columns,
      long deadlineNanos,
      Consumer<TableHandle> onResolved,
      Consumer<BatonException> onFailure) {}

  private record Entry(TableHandle handle, Set<String> columns) {}

  private final Router router;
  private final Map<String, Entry> entries = new HashMap<>();

  /** By table name. A queue exists only while it is being served. */
  private final Map<String, Deque<Lookup>> queues = new HashMap<>();

  private long catalogVersion = -1;

  TableResolver(Router router) {
    this.router = router;
  }

  /**
   * Resolves {@code lookup}, inside this call if the view has all it needs. A missing column is
   * left for the codec to report.
   */
  void resolve(Lookup lookup) {
    if (!tryResolve(lookup)) {
      enqueueLookup(lookup);
    }
  }

  /**
   * Like {@link #resolve}, but after all earlier lookups of the table, so that writes keep their
   * order.
   */
  void resolveInOrder(Lookup lookup) {
    if (queues.containsKey(lookup.table()) || !tryResolve(lookup)) {
      enqueueLookup(lookup);
    }
  }

  /**
   * Returns the newest definition of {@code handle}'s table, or {@code handle} if it has been
   * dropped.
   */
  TableHandle refreshHandle(TableHandle handle) {
    Entry entry = findEntry(handle.table().name());
    return entry != null && entry.handle().table().id() == handle.table().id()
        ? entry.handle()
        : handle;
  }

  private boolean tryResolve(Lookup lookup) {
    Entry entry = findEntry(lookup.table());
    if (entry == null || !entry.columns().containsAll(lookup.columns())) {
      return false;
    }
    lookup.onResolved().accept(entry.handle());
    return true;
  }

  private @Nullable Entry findEntry(String name) {
    PairView view = router.getView();
    if (view == null) {
      return null;
    }
    if (view.catalog().version() != catalogVersion) {
      catalogVersion = view.catalog().version();
      entries.clear();
    }
    Entry entry = entries.get(name);
    Table table = entry == null ? view.catalog().findTable(name) : null;
    if (table != null) {
      var handle =
          new TableHandle(
              table,
              catalogVersion,
              view.topology().partitionCount(),
              new RowCodec(table.schema()));
      entry =
          new Entry(
              handle,
              table.schema().columns().stream()
                  .map(Column::name)
                  .collect(Collectors.toCollection(HashSet::new)));
      entries.put(name, entry);
    }
    return entry;
  }

  private void enqueueLookup(Lookup lookup) {
    boolean isServed = queues.containsKey(lookup.table());
    Deque<Lookup> queue = queues.computeIfAbsent(lookup.table(), table -> new ArrayDeque<>());
    queue.add(lookup);
    if (!isServed) {
      fetchCatalog(lookup.table(), queue);
    }
  }

  private void fetchCatalog(String table, Deque<Lookup> queue) {
    // The fetch is recent enough only for the lookups that arrived before it began.
    int coveredCount = queue.size();
    long deadlineNanos = queue.getFirst().deadlineNanos();
    Consumer<BatonException> onFailure = exception -> failExpiredLookups(table, queue, exception);
    if (router.getView() == null) {
      router.awaitView(deadlineNanos, view -> drainQueue(table, queue, 0), onFailure);
    } else {
      router.call(
          Destination.ANY_SERVER,
          new AdminRequest.GetCatalog(),
          Catalog.class,
          deadlineNanos,
          catalog -> drainQueue(table, queue, coveredCount),
          onFailure);
    }
  }

  private void failExpiredLookups(String table, Deque<Lookup> queue, BatonException exception) {
    long nowNanos = router.getScheduler().getNanoTime();
    do {
      queue.removeFirst().onFailure().accept(exception);
    } while (!queue.isEmpty() && queue.getFirst().deadlineNanos() <= nowNanos);
    drainQueue(table, queue, 0);
  }

  private void drainQueue(String table, Deque<Lookup> queue, int coveredCount) {
    for (int index = 0; !queue.isEmpty(); index++) {
      Lookup lookup = queue.getFirst();
      if (index < coveredCount) {
        Entry entry = findEntry(table);
        if (entry == null) {
          lookup.onFailure().accept(Catalog.createNotFound(table));
        } else {
          lookup.onResolved().accept(entry.handle());
        }
      } else if (!tryResolve(lookup)) {
        fetchCatalog(table, queue);
        return;
      }
      queue.removeFirst();
    }
    queues.remove(table);
  }
}
