package io.batondb.protocol.message;

/** A request that a replica of one partition answers. */
public sealed interface PartitionRequest extends DataRequest
    permits RelayRequest.Relayable,
        CheckpointRequest,
        CheckpointRead,
        LookupRequest,
        SalvageRequest,
        ReplayCheckRequest,
        ReplayRequest,
        SkipRequest,
        CutStateRequest,
        InboundProducersRequest,
        TimeRepairRequest,
        RestoreRowsRequest {
  int partition();
}
