package io.batondb.protocol.wire;

import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairPerformance;
import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.cluster.UpgradeStatus;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.BackupRequest;
import io.batondb.protocol.message.CatalogNotice;
import io.batondb.protocol.message.ChangeRequest;
import io.batondb.protocol.message.CheckpointPage;
import io.batondb.protocol.message.CheckpointRead;
import io.batondb.protocol.message.CheckpointRequest;
import io.batondb.protocol.message.CqlNotice;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.CutStateRequest;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.InboundProducersRequest;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.LookupResponse;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.ReplayCheckRequest;
import io.batondb.protocol.message.ReplayRequest;
import io.batondb.protocol.message.RestoreRowsRequest;
import io.batondb.protocol.message.SalvageRequest;
import io.batondb.protocol.message.SkipRequest;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.message.TimeRepairRequest;
import io.batondb.protocol.message.TopologyNotice;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.CatalogDelta;
import io.netty.buffer.ByteBuf;

/** The type ids of the client messages. */
final class ClientFormats {
  private ClientFormats() {}

  static MessageCodec.Builder addFormats(MessageCodec.Builder builder) {
    return GatewayFormats.addFormats(builder)
        .addBinary(2, Failure.class, ControlFormats::writeFailure, ControlFormats::readFailure)
        .addBinary(3, Ping.class, (ping, buffer) -> {}, buffer -> new Ping())
        .addBinary(
            4, Subscribe.class, ControlFormats::writeSubscribe, ControlFormats::readSubscribe)
        .addBinary(
            5,
            LeaderUpdate.class,
            ControlFormats::writeLeaderUpdate,
            ControlFormats::readLeaderUpdate)
        .addBinary(
            6, RoleRecord.class, ControlFormats::writeRoleRecord, ControlFormats::readRoleRecord)
        .addJson(7, Topology.class)
        .addJson(8, Catalog.class)
        .addBinary(
            9,
            TopologyNotice.class,
            (notice, buffer) -> buffer.writeLong(notice.version()),
            buffer -> new TopologyNotice(buffer.readLong()))
        .addBinary(
            10,
            CatalogNotice.class,
            (notice, buffer) -> buffer.writeLong(notice.version()),
            buffer -> new CatalogNotice(buffer.readLong()))
        .addJson(11, CatalogDelta.class)
        .addBinary(17, RelayRequest.class, RelayFormat::writeRequest, RelayFormat::readRequest)
        .addBinary(
            20,
            WriteRequest.class,
            PartitionFormats::writeWriteRequest,
            PartitionFormats::readWriteRequest)
        .addBinary(
            21,
            WriteResponse.class,
            PartitionFormats::writeWriteResponse,
            PartitionFormats::readWriteResponse)
        .addBinary(
            22,
            ReadRequest.class,
            PartitionFormats::writeReadRequest,
            PartitionFormats::readReadRequest)
        .addBinary(
            23,
            ReadResponse.class,
            PartitionFormats::writeReadResponse,
            PartitionFormats::readReadResponse)
        .addBinary(
            24,
            CursorRequest.class,
            PartitionFormats::writeCursorRequest,
            PartitionFormats::readCursorRequest)
        .addBinary(
            25,
            CursorResponse.class,
            PartitionFormats::writeCursorResponse,
            PartitionFormats::readCursorResponse)
        .addJson(26, CheckpointRequest.class)
        .addJson(27, CheckpointRead.class)
        .addBinary(
            28,
            CheckpointPage.class,
            PartitionFormats::writeCheckpointPage,
            PartitionFormats::readCheckpointPage)
        .addJson(29, LookupRequest.class)
        .addBinary(
            30,
            LookupResponse.class,
            (response, buffer) -> {
              WireFields.writeRows(response.rows(), buffer.writeInt(response.keyCount()));
              WireFields.writeList(
                  response.rowPositions(),
                  buffer,
                  (position, output) -> output.writeLong(position));
              buffer.writeLong(response.headPosition()).writeLong(response.raisedPosition());
              buffer.writeLong(response.horizon());
              buffer.writeLong(response.repairVersion()).writeLong(response.repairPosition());
            },
            buffer ->
                new LookupResponse(
                    buffer.readInt(),
                    WireFields.readRows(buffer),
                    WireFields.readList(buffer, ByteBuf::readLong),
                    buffer.readLong(),
                    buffer.readLong(),
                    buffer.readLong(),
                    buffer.readLong(),
                    buffer.readLong()))
        .addJson(18, SalvageRequest.class)
        .addBinary(
            19,
            SalvageRequest.Response.class,
            PartitionFormats::writeSalvageResponse,
            PartitionFormats::readSalvageResponse)
        .addJson(15, InboundProducersRequest.class)
        .addJson(16, InboundProducersRequest.Response.class)
        .addJson(31, CutStateRequest.class)
        .addJson(32, CutStateRequest.Response.class)
        .addJson(33, ReplayCheckRequest.class)
        .addJson(34, ReplayCheckRequest.Response.class)
        .addBinary(
            35,
            ReplayRequest.class,
            PartitionFormats::writeReplayRequest,
            PartitionFormats::readReplayRequest)
        .addJson(12, SkipRequest.class)
        .addJson(36, TimeRepairRequest.class)
        .addJson(37, TimeRepairRequest.Response.class)
        .addJson(38, RestoreRowsRequest.class)
        .addJson(39, RestoreRowsRequest.Response.class)
        .addJson(40, AdminRequest.GetCatalog.class)
        .addJson(41, AdminRequest.CreateTable.class)
        .addJson(42, AdminRequest.AddColumn.class)
        .addJson(43, AdminRequest.DropTable.class)
        .addJson(83, AdminRequest.UndropTable.class)
        .addJson(89, AdminRequest.GetActions.class)
        .addJson(88, AdminRequest.ActionsResponse.class)
        .addJson(85, AdminRequest.Attributed.class)
        .addJson(84, AdminRequest.PurgeTable.class)
        .addJson(69, AdminRequest.SetTtl.class)
        .addJson(430, AdminRequest.SetChangeRetention.class)
        .addJson(390, AdminRequest.CreateKeyspace.class)
        .addJson(391, AdminRequest.DropKeyspace.class)
        .addJson(392, CqlNotice.class)
        .addJson(44, AdminRequest.GetStatus.class)
        .addJson(250, AdminRequest.GetPerformance.class)
        .addJson(251, PairPerformance.class)
        .addJson(45, AdminRequest.StatusResponse.class)
        .addJson(46, AdminRequest.StartTransition.class)
        .addJson(47, AdminRequest.AwaitTransition.class)
        .addJson(48, AdminRequest.AbortTransition.class)
        .addJson(49, AdminRequest.TransitionResponse.class)
        .addJson(86, AdminRequest.PredictPause.class)
        .addJson(87, AdminRequest.PausePrediction.class)
        .addJson(50, AdminRequest.OpenLoad.class)
        .addJson(51, AdminRequest.GetLoad.class)
        .addJson(52, AdminRequest.CompleteLoad.class)
        .addJson(53, AdminRequest.LoadResponse.class)
        .addJson(54, AdminRequest.CancelLoad.class)
        .addJson(55, AdminRequest.GetLossReport.class)
        .addJson(56, LossReport.class)
        .addJson(300, AdminRequest.EraseLossExport.class)
        .addJson(57, AdminRequest.SetFailoverPolicy.class)
        .addJson(58, FailoverPolicy.class)
        .addJson(59, AdminRequest.AddServer.class)
        .addJson(60, AdminRequest.DrainServer.class)
        .addJson(61, AdminRequest.RemoveServer.class)
        .addJson(62, AdminRequest.SetServerAddress.class)
        .addJson(90, AdminRequest.AcceptTime.class)
        .addJson(91, AdminRequest.TimeStep.class)
        .addJson(63, AdminRequest.ResolveFork.class)
        .addJson(92, AdminRequest.RepairLoads.class)
        .addJson(93, AdminRequest.LoadRepairStep.class)
        .addJson(94, AdminRequest.RecoverPartitions.class)
        .addJson(95, AdminRequest.PromoteCluster.class)
        .addJson(96, RecoveryPlan.class)
        .addJson(97, AdminRequest.RestoreRoleStore.class)
        .addJson(98, AdminRequest.RoleStorePlan.class)
        .addJson(80, AdminRequest.GetUpgradeStatus.class)
        .addJson(81, AdminRequest.FinalizeUpgrade.class)
        .addJson(82, UpgradeStatus.class)
        .addJson(77, AdminRequest.GetChangeVersion.class)
        .addJson(78, AdminRequest.GuardedChange.class)
        .addJson(79, AdminRequest.ChangeVersion.class)
        .addJson(235, AdminRequest.SetBackup.class)
        .addJson(236, AdminRequest.FinishRestore.class)
        .addJson(237, BackupRequest.WriteHeader.class)
        .addJson(238, BackupRequest.ReadHeader.class)
        .addJson(239, BackupRequest.Header.class)
        .addJson(240, BackupRequest.ReadTables.class)
        .addJson(241, BackupRequest.Tables.class)
        .addJson(242, BackupRequest.GetProgress.class)
        .addJson(243, BackupRequest.Progress.class)
        .addJson(244, BackupRequest.RunTask.class)
        .addJson(245, BackupRequest.TaskStatus.class)
        .addBinary(
            246, ChangeRequest.class, ChangeFormats::writeRequest, ChangeFormats::readRequest)
        .addBinary(
            247,
            ChangeRequest.Response.class,
            ChangeFormats::writeResponse,
            ChangeFormats::readResponse)
        .addJson(70, AdminRequest.GetLinks.class)
        .addJson(71, AdminRequest.CreateLink.class)
        .addJson(72, AdminRequest.UpdateLink.class)
        .addJson(73, AdminRequest.DropLink.class)
        .addJson(74, InboundLinks.class);
  }
}
