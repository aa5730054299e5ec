package io.batondb.core.message;

import java.util.List;
import java.util.SortedMap;

/**
 * What one server observes of itself and its surroundings. Only the evaluation of all servers'
 * conditions turns them into problems.
 *
 * @param obstacles by partition, for those that the server leads
 * @param diskFull whether the server has replicas, and its disk has reached the reserve
 * @param replacedPartitions those of which the server has a replica that is outside its group
 * @param awaitedServerIds by partition, the servers without which a suspect replica grants no vote
 * @param unresponsiveServerIds the peers that send this server no heartbeats
 * @param ownerHeartbeatAgeMillis for how long no server of the Active has updated its record in the
 *     role store; 0 except on the Standby's controller
 */
public record ServerConditions(
    SortedMap<Integer, WriteObstacle> obstacles,
    boolean diskFull,
    List<Integer> replacedPartitions,
    SortedMap<Integer, List<Integer>> awaitedServerIds,
    List<Integer> unresponsiveServerIds,
    List<RoleStoreContact> roleStoreMembers,
    long ownerHeartbeatAgeMillis,
    LossEvidence lossEvidence) {}
