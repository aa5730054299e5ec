package io.batondb.core.partition.shard;

import io.batondb.core.common.Responder;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.admission.ChunkSkips;
import io.batondb.core.partition.admission.SkipGuard;
import io.batondb.core.partition.admission.WritePath;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.read.CheckpointSnapshots;
import io.batondb.core.partition.read.ReadPath;
import io.batondb.core.partition.read.SalvageRead;
import io.batondb.protocol.message.CheckpointRead;
import io.batondb.protocol.message.CheckpointRequest;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CutStateRequest;
import io.batondb.protocol.message.InboundProducersRequest;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReplayCheckRequest;
import io.batondb.protocol.message.ReplayRequest;
import io.batondb.protocol.message.RestoreRowsRequest;
import io.batondb.protocol.message.SalvageRequest;
import io.batondb.protocol.message.SkipRequest;
import io.batondb.protocol.message.TimeRepairRequest;
import io.batondb.protocol.message.WriteRequest;

/** Passes each request to the component of a {@link Replica} that handles its type. */
final class RequestDispatcher {
  private final ShardContext context;
  private final AppliedLog log;
  private final WritePath writePath;
  private final ReadPath readPath;
  private final CheckpointSnapshots checkpoints;
  private final Runnable requirePastTargetVersions;
  private final SkipGuard skipGuard;

  RequestDispatcher(
      ShardContext context,
      AppliedLog log,
      WritePath writePath,
      ReadPath readPath,
      CheckpointSnapshots checkpoints,
      Runnable requirePastTargetVersions) {
    this.context = context;
    this.log = log;
    this.writePath = writePath;
    this.readPath = readPath;
    this.checkpoints = checkpoints;
    this.requirePastTargetVersions = requirePastTargetVersions;
    skipGuard = new SkipGuard(context, this::dispatchRequest);
  }

  void dispatchRequest(PartitionRequest request, Responder responder) {
    switch (request) {
      case WriteRequest write ->
          writePath.handleWrite(ChunkSkips.requireNoSkip(write), responder, context.getNanoTime());
      case CheckpointRequest checkpoint -> writePath.handleCheckpoint(checkpoint, responder);
      case TimeRepairRequest _ ->
          writePath.handleRepair(
              responder, repair -> repair.handleStart(responder, requirePastTargetVersions));
      case RestoreRowsRequest restore ->
          writePath.handleRepair(responder, repair -> repair.handleRestore(restore, responder));
      case ReadRequest read -> readPath.handleRead(read, responder);
      case CursorRequest cursor -> readPath.handleCursorRead(cursor, responder);
      case CheckpointRead read -> checkpoints.handleRead(read, responder);
      case ReplayRequest replay -> writePath.handleReplay(replay, responder);
      case SkipRequest skip ->
          skipGuard.admitSkip(skip, writePath.createSkipResponder(skip, responder));
      case ReplayCheckRequest check -> readPath.handleReplayCheck(check, responder);
      case LookupRequest lookup -> readPath.handleLookup(lookup, responder);
      case SalvageRequest salvage -> SalvageRead.handleRequest(context, log, salvage, responder);
      case InboundProducersRequest inbound ->
          readPath.handleInboundProducersRead(inbound.tableId(), responder);
      case CutStateRequest cut -> readPath.handleCutStateRead(cut.pageIndex(), responder);
    }
  }
}
