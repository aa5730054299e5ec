package io.batondb.core.control.admin;

import io.batondb.core.common.LeaseGrant;
import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.lease.Lease;
import io.batondb.core.control.metadata.DocumentRefresh;
import io.batondb.core.message.DefinitionVersions;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.runtime.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Delays the response to a change of the catalog, a link or a load until no server can act on the
 * state before it: each has confirmed the new {@link DefinitionVersions}, or has no {@link Lease}.
 *
 * <p>A server renews its lease on old definitions only through the role store before the change, or
 * through a majority of the grantors of every cluster that is not Offline. So once the grantors of
 * one such cluster have confirmed, one lease duration is always enough.
 */
public final class ChangeBarrier {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final ControlContext context;
  private final StoreRenewals storeRenewals;
  private final List<Round> rounds = new ArrayList<>();
  private List<Waiter> queuedWaiters = new ArrayList<>();
  private boolean refreshing;

  /** No server acts on definitions that are older than these. */
  private DefinitionVersions settledVersions = DefinitionVersions.NONE;

  private record Waiter(Responder responder, Message response) {}

  /** The waiters that share one refresh of the documents. */
  private static final class Round {
    final long id;
    final List<Waiter> waiters;
    final Map<Integer, PeerMessage.DefinitionResponse> responses = new HashMap<>();
    final Map<Integer, Long> storeRenewalTimesMillis = new HashMap<>();
    final long startMillis;

    /** Final once {@link #refreshed}. */
    DefinitionVersions versions;

    boolean refreshed;
    long grantorsConfirmedMillis = UNKNOWN;

    Round(long id, List<Waiter> waiters, DefinitionVersions versions, long startMillis) {
      this.id = id;
      this.waiters = waiters;
      this.versions = versions;
      this.startMillis = startMillis;
    }
  }

  public ChangeBarrier(ControlContext context) {
    this.context = context;
    storeRenewals = new StoreRenewals(context);
  }

  /**
   * Returns a responder that passes a response to {@code responder} after the barrier. A refusal
   * waits too, and so does a request that had nothing to change: either may reveal an earlier
   * attempt that committed and never returned.
   */
  Responder delayResponse(Responder responder) {
    return new Responder(
        response -> {
          if (response instanceof Failure failure && failure.code().isRetryable()) {
            responder.respond(response);
          } else {
            queuedWaiters.add(new Waiter(responder, response));
            startRound();
          }
        },
        context.metadata()::findView);
  }

  /** The refresh makes the list of servers and grantors complete, and runs beside the requests. */
  private void startRound() {
    if (refreshing || queuedWaiters.isEmpty()) {
      return;
    }
    refreshing = true;
    var round =
        new Round(
            context.scheduler().getRandom().nextLong(),
            queuedWaiters,
            context.metadata().getDefinitionVersions(),
            context.waitClock().getMillis());
    queuedWaiters = new ArrayList<>();
    rounds.add(round);
    if (!settledVersions.includes(round.versions)) {
      requestConfirmations(round);
    }
    DocumentRefresh.run(
        context.roleStore(),
        context.metadata(),
        refreshed -> {
          refreshing = false;
          if (refreshed) {
            continueRound(round);
          } else {
            failRound(round, "the role store did not answer");
          }
          startRound();
        });
  }

  private void requestConfirmations(Round round) {
    var request = new PeerMessage.DefinitionRequest(round.id);
    listPeers().forEach(server -> context.peers().send(server.id(), Lane.CONTROL, request));
  }

  private void continueRound(Round round) {
    round.refreshed = true;
    DefinitionVersions current = context.metadata().getDefinitionVersions();
    if (!current.equals(round.versions)) {
      round.versions = current;
      requestConfirmations(round);
    }
    advance();
    if (rounds.contains(round)) {
      storeRenewals.readRenewalTimes(
          listUnconfirmed(round).stream()
              .filter(server -> !context.peers().isAlive(server.id()))
              .toList(),
          round.storeRenewalTimesMillis::put);
    }
  }

  public void respondToRequest(int serverId, PeerMessage.DefinitionRequest request) {
    context.peers().send(serverId, Lane.CONTROL, createResponse(request.requestId()));
  }

  private PeerMessage.DefinitionResponse createResponse(long requestId) {
    return new PeerMessage.DefinitionResponse(
        requestId,
        context.metadata().getDefinitionVersions(),
        listPeers().stream()
            .map(ServerInfo::id)
            .filter(id -> context.peers().getHeartbeatAgeMillis(id) > LeaseGrant.EXPIRY_WAIT_MILLIS)
            .toList());
  }

  public void receiveResponse(int serverId, PeerMessage.DefinitionResponse response) {
    context.peers().getDefinitions().recordConfirmation(serverId, response.versions());
    rounds.stream()
        .filter(round -> round.id == response.requestId())
        .forEach(round -> round.responses.put(serverId, response));
    advance();
  }

  /** Runs on every tick. */
  public void advance() {
    for (Round round : List.copyOf(rounds)) {
      if (!round.refreshed || !rounds.contains(round)) {
        continue;
      }
      if (isSettled(round)) {
        settledVersions = settledVersions.merge(round.versions);
        rounds.remove(round);
        round.waiters.forEach(waiter -> waiter.responder().respond(waiter.response()));
      } else if (context.waitClock().getMillis() - round.startMillis > TIMEOUT_MILLIS) {
        failRound(
            round,
            "servers=%s have not confirmed it, and may still have a lease"
                .formatted(listUnconfirmed(round).stream().map(ServerInfo::name).toList()));
      }
    }
  }

  private boolean isSettled(Round round) {
    if (settledVersions.includes(round.versions)) {
      return true;
    }
    if (round.grantorsConfirmedMillis == UNKNOWN
        && hasGrantorMajority(serverId -> hasConfirmed(serverId, round))) {
      round.grantorsConfirmedMillis = context.waitClock().getMillis();
    }
    if (hasExpired(round.grantorsConfirmedMillis)) {
      return true;
    }
    round.responses.computeIfAbsent(context.self().id(), _ -> createResponse(round.id));
    return listUnconfirmed(round).stream().allMatch(server -> hasLostLease(server.id(), round));
  }

  /** A server that neither source has heard for one lease duration delays no change. */
  private boolean hasLostLease(int serverId, Round round) {
    return hasExpired(round.storeRenewalTimesMillis.getOrDefault(serverId, UNKNOWN))
        && hasGrantorMajority(grantorId -> {
          PeerMessage.DefinitionResponse response = round.responses.get(grantorId);
          return response != null
              && response.versions().includes(round.versions)
              && response.unresponsiveServerIds().contains(serverId);
        });
  }

  private boolean hasExpired(long startMillis) {
    return context.waitClock().getMillis() - LeaseGrant.EXPIRY_WAIT_MILLIS > startMillis;
  }

  /** Returns whether a majority of every grantor list of a cluster that is not Offline matches. */
  private boolean hasGrantorMajority(IntPredicate matches) {
    RoleRecord roles = context.metadata().getRoles();
    IntPredicate grantsNothing =
        matches.or(serverId ->
            serverId <= context.metadata().getTopology().lastServerId()
                && context.metadata().getTopology().findServer(serverId) == null);
    return roles.roles().keySet().stream()
        .filter(cluster -> roles.getRole(cluster) != Role.OFFLINE)
        .anyMatch(cluster ->
            roles.getGrantors(cluster).stream()
                .map(RoleRecord.Grantors::serverIds)
                .allMatch(
                    ids -> 2 * ids.stream().filter(grantsNothing::test).count() > ids.size()));
  }

  private boolean hasConfirmed(int serverId, Round round) {
    return serverId == context.self().id()
        || context.peers().getDefinitions().hasConfirmed(serverId, round.versions);
  }

  private List<ServerInfo> listUnconfirmed(Round round) {
    return listPeers().stream().filter(server -> !hasConfirmed(server.id(), round)).toList();
  }

  private List<ServerInfo> listPeers() {
    return context.metadata().getTopology().servers().stream()
        .filter(server -> server.id() != context.self().id())
        .toList();
  }

  private void failRound(Round round, String cause) {
    rounds.remove(round);
    String message =
        "the change may be stored, but is not known to be in effect on every server: %s; send the request again"
            .formatted(cause);
    round.waiters.forEach(waiter -> waiter.responder().fail(ErrorCode.OUTCOME_UNKNOWN, message));
  }
}
