package io.batondb.core.node;

import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.Caller;
import io.batondb.protocol.Message;
import io.batondb.protocol.Permission;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.BackupRequest;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ChangeRequest;
import io.batondb.protocol.message.CheckpointRead;
import io.batondb.protocol.message.CheckpointRequest;
import io.batondb.protocol.message.ClusterRead;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.InboundProducersRequest;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.ReplayCheckRequest;
import io.batondb.protocol.message.ReplayRequest;
import io.batondb.protocol.message.RestoreRowsRequest;
import io.batondb.protocol.message.SalvageRequest;
import io.batondb.protocol.message.SkipRequest;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.message.TimeRepairRequest;
import io.batondb.protocol.message.WriteRequest;

/**
 * The permission that each message needs. {@link Node} and {@link Gateway} apply this to all that
 * they receive.
 */
final class AccessRules {
  private AccessRules() {}

  /** Throws FORBIDDEN or UNAUTHENTICATED unless {@code caller} may send {@code message}. */
  static void requirePermission(Caller caller, Message message) {
    Permission required = getRequiredPermission(message);
    if (!caller.hasPermission(required)) {
      throw caller.createRefusal(required, message.getClass().getSimpleName());
    }
    if (hasCondition(message) && !caller.hasPermission(Permission.READ)) {
      throw caller.createRefusal(Permission.READ, "a conditional write");
    }
  }

  /** The outcome of a condition reveals the row. */
  private static boolean hasCondition(Message message) {
    Message request = message instanceof RelayRequest relayed ? relayed.request() : message;
    return request instanceof WriteRequest write && write.batch().attributes().hasCondition();
  }

  /**
   * Returns SERVER, the strictest, for peer messages and for every type that is not listed here.
   */
  static Permission getRequiredPermission(Message message) {
    return switch (message) {
      case RelayRequest relayed -> getRequiredPermission(relayed.request());
      case ClusterRead read -> getRequiredPermission(read.read());
      case WriteRequest write -> getWritePermission(write.batch());
      case ReplayRequest replay -> getWritePermission(replay.write().batch());
      case ReadRequest _,
          ReplayCheckRequest _,
          ChangeRequest _,
          LookupRequest _,
          SalvageRequest _,
          CheckpointRead _ ->
          Permission.READ;
      case BackupRequest.GetProgress get when get.flushTimeMillis() == 0 -> Permission.MONITOR;
      case CursorRequest request ->
          request.producer().kind().isBulk() ? Permission.LOAD : Permission.MONITOR;
      case Ping _,
          PeerMessage.ClockRequest _,
          Subscribe _,
          AdminRequest.GetCatalog _,
          AdminRequest.GetActions _,
          AdminRequest.GetChangeVersion _,
          AdminRequest.GetStatus _,
          AdminRequest.GetPerformance _,
          AdminRequest.PredictPause _,
          AdminRequest.GetLinks _,
          AdminRequest.GetUpgradeStatus _,
          AdminRequest.AwaitTransition _,
          AdminRequest.GetLossReport _ ->
          Permission.MONITOR;
      case SkipRequest _,
          InboundProducersRequest _,
          AdminRequest.OpenLoad _,
          AdminRequest.GetLoad _,
          AdminRequest.CompleteLoad _,
          AdminRequest.CancelLoad _ ->
          Permission.LOAD;
      case CheckpointRequest _,
          TimeRepairRequest _,
          RestoreRowsRequest _,
          BackupRequest _,
          AdminRequest.SetBackup _,
          AdminRequest.FinishRestore _,
          AdminRequest.RepairLoads _,
          AdminRequest.GuardedChange _,
          AdminRequest.CreateTable _,
          AdminRequest.AddColumn _,
          AdminRequest.DropTable _,
          AdminRequest.SetTtl _,
          AdminRequest.SetChangeRetention _,
          AdminRequest.CreateKeyspace _,
          AdminRequest.DropKeyspace _,
          AdminRequest.PurgeTable _,
          AdminRequest.UndropTable _,
          AdminRequest.CreateLink _,
          AdminRequest.UpdateLink _,
          AdminRequest.DropLink _,
          AdminRequest.StartTransition _,
          AdminRequest.AbortTransition _,
          AdminRequest.ResolveFork _,
          AdminRequest.RecoverPartitions _,
          AdminRequest.PromoteCluster _,
          AdminRequest.RestoreRoleStore _,
          AdminRequest.SetFailoverPolicy _,
          AdminRequest.AcceptTime _,
          AdminRequest.FinalizeUpgrade _,
          AdminRequest.EraseLossExport _,
          AdminRequest.AddServer _,
          AdminRequest.DrainServer _,
          AdminRequest.SetServerAddress _,
          AdminRequest.RemoveServer _ ->
          Permission.ADMIN;
      default -> Permission.SERVER;
    };
  }

  private static Permission getWritePermission(Batch batch) {
    if (LostRow.isExportTable(batch.tableId())) {
      return Permission.SERVER;
    }
    return batch.producer().kind().getPermission();
  }
}
