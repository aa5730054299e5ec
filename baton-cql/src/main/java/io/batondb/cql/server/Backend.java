package io.batondb.cql.server;

import com.datastax.oss.protocol.internal.response.Event;
import io.batondb.client.ClientCore;
import io.batondb.client.TableHandle;
import io.batondb.cql.schema.SchemaChanges;
import io.batondb.cql.statement.Statements;
import io.batondb.cql.syntax.Statement;
import io.batondb.cql.syntax.TableName;
import io.batondb.cql.system.SchemaEvents;
import io.batondb.cql.system.SystemQuery;
import io.batondb.producer.Router;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.QualifiedName;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The client that all connections share, with the newest catalog and the plans that match it. */
final class Backend {
  private final Router router;
  private final ClientCore core;
  private final PlanCache plans;
  private final String pairName;
  private final Consumer<List<Event>> onSchemaEvents;
  private Catalog catalog;

  /** Starts {@code router}. */
  Backend(
      Router router,
      PairView serverView,
      long preparedBytes,
      Consumer<List<Event>> onSchemaEvents) {
    this.router = router;
    this.onSchemaEvents = onSchemaEvents;
    core = new ClientCore(router, Request.MAX_TIMEOUT);
    plans = new PlanCache(preparedBytes);
    pairName = serverView.roles().pairName();
    catalog = serverView.catalog();
    router.addViewListener(view -> offerCatalog(view.catalog()));
    router.start();
  }

  Router getRouter() {
    return router;
  }

  ClientCore getCore() {
    return core;
  }

  PlanCache getPlans() {
    return plans;
  }

  String getPairName() {
    return pairName;
  }

  Catalog getCatalog() {
    return catalog;
  }

  /**
   * Takes the catalogs of both the router and this server. A change is answered only once the
   * servers have it, but a router may learn it later.
   */
  void offerCatalog(Catalog next) {
    if (next.version() > catalog.version()) {
      Catalog previous = catalog;
      catalog = next;
      plans.removeStalePlans(next);
      onSchemaEvents.accept(SchemaEvents.listEvents(previous, next));
    }
  }

  /** Completes inside the call unless it needs a newer catalog, which {@code client} fetches. */
  CompletableFuture<Plan> createPlan(Statement statement, ClientCore client) {
    return switch (statement) {
      case Statement.Use use -> CompletableFuture.completedFuture(new Plan.Use(use.keyspace()));
      case Statement.Select select
          when QualifiedName.SYSTEM_KEYSPACES.contains(select.table().keyspace()) ->
          CompletableFuture.completedFuture(new Plan.SystemSelect(new SystemQuery(select)));
      case Statement.Data data -> {
        PairView view = router.getView();
        yield view != null && view.catalog().version() >= catalog.version()
            ? createDataPlan(data, client)
            : client.listTables().thenCompose(_ -> createDataPlan(data, client));
      }
      default -> CompletableFuture.completedFuture(new Plan.SchemaChange(statement));
    };
  }

  private CompletableFuture<Plan> createDataPlan(Statement.Data data, ClientCore client) {
    var handles = new HashMap<TableName, TableHandle>();
    CompletableFuture<?> resolved = CompletableFuture.completedFuture(handles);
    for (TableName table : data.listTables()) {
      SchemaChanges.requireUserKeyspace(table.keyspace());
      String name = SchemaChanges.toCatalogName(table);
      resolved =
          resolved
              .thenCompose(_ -> client.resolveTable(name, List.of()))
              .thenAccept(handle -> handles.put(table, handle));
    }
    return resolved.thenApply(_ ->
        new Plan.Data(
            Statements.prepare(data, table -> Objects.requireNonNull(handles.get(table))),
            handles.values().stream().map(TableHandle::table).toList(),
            data instanceof Statement.Select select && select.selectors().isEmpty()));
  }

  /** Does not keep a plan that a change of its table has overtaken. */
  void cachePlan(byte[] id, Plan plan, int textLength) {
    if (!(plan instanceof Plan.Data data) || catalog.tables().containsAll(data.tables())) {
      plans.putPlan(id, plan, textLength);
    }
  }
}
