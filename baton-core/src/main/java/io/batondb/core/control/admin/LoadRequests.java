package io.batondb.core.control.admin;

import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.DocumentUpdate;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.metadata.RetiredLoads;
import io.batondb.core.message.LoadChangeLog;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Names;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.Catalog;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens, reads, completes and cancels the records of bulk loads. */
final class LoadRequests {
  private final ControlContext context;

  private final ChangeBarrier barrier;
  private final LoadAnnouncer announcer;

  LoadRequests(ControlContext context, ChangeBarrier barrier) {
    this.context = context;
    this.barrier = barrier;
    announcer = new LoadAnnouncer(context);
  }

  void openLoad(AdminRequest.OpenLoad request, Responder responder) {
    context.clock().validateVersion(request.rowVersion());
    if (request.rowVersion() < 1) {
      throw BatonException.invalid("rowVersion=%d must be positive", request.rowVersion());
    }
    changeLoad(
        request.tableId(),
        request.loadId(),
        responder,
        load -> {
          if (load == null) {
            requireOpenLoadCapacity();
            return new LoadRecord(
                    request.tableId(),
                    request.loadId(),
                    request.rowVersion(),
                    context.getTimeMillis())
                .withOpenedEpoch(request.epoch());
          }
          // The announcement raises the version of every later write above the stored one.
          context.clock().validateVersion(load.hasEnded() ? 0 : load.rowVersion());
          return load;
        });
  }

  private void requireOpenLoadCapacity() {
    int openCount = context.metadata().getLoadStates().countOpenLoads();
    if (openCount >= Limits.MAX_OPEN_LOAD_COUNT) {
      throw BatonException.conflict(
          "the pair has %d open loads, and the limit is %d; complete some, or cancel them with 'baton loads cancel'",
          openCount, Limits.MAX_OPEN_LOAD_COUNT);
    }
  }

  void getLoad(AdminRequest.GetLoad request, Responder responder) {
    LoadRecord known =
        context
            .metadata()
            .getLoadStates()
            .findConfirmedRecord(ProducerId.forLoad(request.tableId(), request.loadId()));
    if (request.allowStale() && known != null) {
      responder.respond(new AdminRequest.LoadResponse(known));
      return;
    }
    updateRecord(
        request.tableId(),
        request.loadId(),
        responder,
        load -> requireLoad(load, request.loadId()));
  }

  void completeLoad(AdminRequest.CompleteLoad request, Responder responder) {
    if (request.chunkCount() < 0 || request.chunkCount() > Limits.MAX_CHUNK_COUNT) {
      throw BatonException.invalid(
          "chunkCount=%d must be from 0 to %d", request.chunkCount(), Limits.MAX_CHUNK_COUNT);
    }
    changeLoad(
        request.tableId(),
        request.loadId(),
        responder,
        load ->
            requireLoad(load, request.loadId()).complete(request.chunkCount(), request.digest()));
  }

  void cancelLoad(AdminRequest.CancelLoad request, Responder responder) {
    changeLoad(
        request.tableId(),
        request.loadId(),
        responder,
        load -> requireLoad(load, request.loadId()).cancel());
  }

  /** Runs one step of {@link AdminRequest.RepairLoads}. */
  void repairLoads(Responder responder) {
    // Otherwise this server may still have the future time, under which no load needs a repair.
    if (!context.clock().isHealthy(context.self().id())) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "the wall clock of server=%s differs from its agreed time; see 'baton status'"
              .formatted(context.self().name()));
    }
    long nowMicros = context.clock().requireTimeMicros();
    for (LoadRecord load : context.metadata().getOpenLoads()) {
      if (load.rowVersion() > nowMicros) {
        changeLoad(
            load.tableId(),
            load.loadId(),
            responder.mapResponse(response ->
                response instanceof AdminRequest.LoadResponse(LoadRecord ended)
                    ? new AdminRequest.LoadRepairStep(ended)
                    : response),
            stored -> stored != null && stored.hasEnded() ? stored : load.cancel());
        return;
      }
    }
    limitRowVersion(nowMicros, barrier.delayResponse(responder));
  }

  private void limitRowVersion(long limit, Responder responder) {
    long checkedVersion = context.metadata().getLoadStates().getChangeLog().version();
    DocumentUpdate.run(
        context,
        responder,
        List.of(Documents.LOAD_CHANGES),
        update -> {
          LoadChangeLog stored = announcer.getStoredLog(update);
          if (stored.version() != checkedVersion) {
            throw new BatonException(
                ErrorCode.UNAVAILABLE,
                "the loads have version=%d, not checkedVersion=%d; send the request again"
                    .formatted(stored.version(), checkedVersion));
          }
          LoadChangeLog next = stored.limitRowVersion(limit);
          if (next.version() != stored.version()) {
            update.put(Documents.LOAD_CHANGES, next);
          }
          return () -> {
            context.metadata().offer(next);
            responder.respond(new AdminRequest.LoadRepairStep(null));
          };
        });
  }

  private static LoadRecord requireLoad(@Nullable LoadRecord load, String loadId) {
    if (load == null) {
      throw new BatonException(ErrorCode.NOT_FOUND, "load=" + loadId + " does not exist");
    }
    return load;
  }

  /** Responds once every server that can act has the changed record. */
  private void changeLoad(
      int tableId,
      String loadId,
      Responder responder,
      Function<@Nullable LoadRecord, LoadRecord> change) {
    Responder delayed = barrier.delayResponse(responder);
    var announcing =
        new Responder(
            response -> {
              if (response instanceof AdminRequest.LoadResponse(LoadRecord load)) {
                announcer.announceLoad(load, delayed);
              } else {
                delayed.respond(response);
              }
            },
            context.metadata()::findView);
    updateRecord(tableId, loadId, announcing, change);
  }

  private void updateRecord(
      int tableId,
      String loadId,
      Responder responder,
      Function<@Nullable LoadRecord, LoadRecord> change) {
    Names.validate("load", loadId);
    String path = Documents.getLoadPath(tableId, loadId);
    ProducerId producer = ProducerId.forLoad(tableId, loadId);
    String shardPath = RetiredLoads.getPath(producer);
    DocumentUpdate.run(
        context,
        responder,
        List.of(Documents.CATALOG, path, shardPath),
        update -> {
          var _ = update.get(Documents.CATALOG, Catalog.class).getTable(tableId);
          LoadRecord stored =
              update.getVersion(path) == 0 ? null : update.get(path, LoadRecord.class);
          boolean hasShard = update.getVersion(shardPath) > 0;
          if (stored == null
              && hasShard
              && update.get(shardPath, RetiredLoads.class).mayContain(producer)) {
            throw BatonException.conflict(
                "loadId=%s has ended, and its record was retired after %d later loads; to load the rows again, over newer ones too, use another id",
                loadId, Limits.RETAINED_ENDED_LOAD_COUNT);
          }
          LoadRecord next = recordEndTime(stored, change.apply(stored));
          if (!next.equals(stored)) {
            update.put(path, next);
          }
          if (!hasShard) {
            // The transaction can check only a document that exists.
            update.put(shardPath, RetiredLoads.EMPTY);
          }
          return () -> responder.respond(new AdminRequest.LoadResponse(next));
        });
  }

  private LoadRecord recordEndTime(@Nullable LoadRecord stored, LoadRecord next) {
    if (stored != null && stored.hasEnded()) {
      return stored;
    }
    return next.hasEnded() ? next.withEndTime(context.getTimeMillis()) : next;
  }
}
