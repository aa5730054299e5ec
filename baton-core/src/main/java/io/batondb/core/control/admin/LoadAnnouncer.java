package io.batondb.core.control.admin;

import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.DocumentUpdate;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.message.LoadChangeLog;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Appends the records of loads to the {@link LoadChangeLog}. All loads share that document, so a
 * server changes it for many of them at once.
 */
final class LoadAnnouncer {
  private static final int MAX_BATCH_SIZE = LoadChangeLog.MAX_RECENT_CHANGE_COUNT / 2;

  private final ControlContext context;

  /** Bounded by the limit of administrative requests in progress. */
  private final Deque<Announcement> queue = new ArrayDeque<>();

  private boolean updating;

  private record Announcement(LoadRecord load, Responder responder) {
    String getPath() {
      return Documents.getLoadPath(load.tableId(), load.loadId());
    }
  }

  LoadAnnouncer(ControlContext context) {
    this.context = context;
  }

  /** Responds with the stored {@code load} once the log has it, or a later record of that load. */
  void announceLoad(LoadRecord load, Responder responder) {
    queue.add(new Announcement(load, responder));
    startUpdate();
  }

  private void startUpdate() {
    if (updating || queue.isEmpty()) {
      return;
    }
    updating = true;
    var batch = new ArrayList<Announcement>();
    while (!queue.isEmpty() && batch.size() < MAX_BATCH_SIZE) {
      batch.add(queue.removeFirst());
    }
    var batchResponder =
        new Responder(
            result -> {
              updating = false;
              for (Announcement announcement : batch) {
                announcement
                    .responder()
                    .respond(
                        result instanceof Failure
                            ? result
                            : new AdminRequest.LoadResponse(announcement.load()));
              }
              startUpdate();
            },
            context.metadata()::findView);
    List<String> paths = batch.stream().map(Announcement::getPath).distinct().toList();
    DocumentUpdate.run(
        context,
        batchResponder,
        Stream.concat(Stream.of(Documents.LOAD_CHANGES), paths.stream()).toList(),
        update -> {
          LoadChangeLog next = appendRecords(update, paths);
          return () -> {
            context.metadata().offer(next);
            batchResponder.respond(next);
          };
        });
  }

  LoadChangeLog getStoredLog(DocumentUpdate update) {
    return update.getVersion(Documents.LOAD_CHANGES) == 0
        ? LoadChangeLog.createEmpty(context.metadata().getRoles().pairId())
        : update.get(Documents.LOAD_CHANGES, LoadChangeLog.class);
  }

  /** The records are read again, so that the log never shows a load open after its end. */
  private LoadChangeLog appendRecords(DocumentUpdate update, List<String> paths) {
    if (paths.stream().anyMatch(path -> update.getVersion(path) == 0)) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE, "a load's record was retired meanwhile; send the request again");
    }
    LoadChangeLog stored = getStoredLog(update);
    LoadChangeLog next =
        stored.append(paths.stream().map(path -> update.get(path, LoadRecord.class)).toList());
    if (next.version() != stored.version()) {
      update.put(Documents.LOAD_CHANGES, next);
    }
    return next;
  }
}
