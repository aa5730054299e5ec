package io.batondb.core.control.admin;

import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.schema.Table;
import java.time.Duration;
import java.util.List;

/** Removes the dropped tables whose time for {@code table undrop} has passed. */
final class TablePurger {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final ControlContext context;
  private final ChangeQueue queue;
  private boolean checkScheduled;
  private boolean running;

  TablePurger(ControlContext context, ChangeQueue queue) {
    this.context = context;
    this.queue = queue;
  }

  void start() {
    context.metadata().addListener(_ -> scheduleCheck());
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (checkScheduled || context.metadata().getCatalog().droppedTables().isEmpty()) {
      return;
    }
    checkScheduled = true;
    context
        .scheduler()
        .schedule(
            CHECK_INTERVAL,
            () -> {
              checkScheduled = false;
              scheduleCheck();
              purgeExpiredTables();
            });
  }

  /** It rests during a role change, and while this server's clock is in doubt. */
  private void purgeExpiredTables() {
    if (running
        || listExpiredTables().isEmpty()
        || context.metadata().getRoles().transition() != null
        || !context.election().isController()
        || !context.clock().isSynchronized()) {
      return;
    }
    running = true;
    queue.submitChange(
        List.of(Documents.CATALOG),
        new Responder(_ -> running = false, context.metadata()::findView),
        batch -> {
          CatalogEditor editor = batch.getCatalogEditor();
          for (Table table : listExpiredTables()) {
            // The table may have been restored since this server's copy.
            if (table.equals(editor.findTable(table.id()))) {
              editor.purgeTable(table.id());
              batch.addAction(
                  new ActionFactory(context.getTimeMillis(), null)
                      .createAction(
                          "table purge",
                          table.name(),
                          "tableId=%d, expired".formatted(table.id())));
            }
          }
          return () -> running = false;
        });
  }

  private List<Table> listExpiredTables() {
    long nowMillis = context.getTimeMillis();
    return context.metadata().getCatalog().droppedTables().stream()
        .filter(table -> table.drop() != null && table.drop().purgeAtMillis() <= nowMillis)
        .toList();
  }
}
