package io.batondb.server.rolestore;

import static io.batondb.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** Disk errors, damaged files and interrupted elections on three real members. */
@Timeout(300)
@Tag("extended")
final class MemberFaultTest {
  private static final int SESSION_TIMEOUT_MILLIS = 10_000;

  private interface SessionCall<T> {
    T call(ZooKeeper session) throws KeeperException, InterruptedException;
  }

  @TempDir Path directory;
  private final List<String> acknowledgedNames = new ArrayList<>(List.of("zookeeper"));
  private int nodeCount;
  private TestEnsemble ensemble;
  private int leaderId;
  private int followerId;
  private int thirdId;

  @BeforeEach
  void startEnsemble() {
    ensemble = new TestEnsemble(directory, 3);
    assertMembersAgree(1, 2, 3);
    createNode(1);
    findRoles();
  }

  @AfterEach
  void stopEnsemble() {
    ensemble.close();
  }

  private void findRoles() {
    leaderId = ensemble.waitForLeader();
    followerId = leaderId % 3 + 1;
    thirdId = followerId % 3 + 1;
  }

  /** Returns nothing if the member does not serve, or loses the connection. */
  private <T> Optional<T> tryCall(int id, SessionCall<T> call) {
    if (!ensemble.getMember(id).isServing()) {
      return Optional.empty();
    }
    try {
      var session = new ZooKeeper(ensemble.getClientAddress(id), SESSION_TIMEOUT_MILLIS, _ -> {});
      try {
        return Optional.of(call.call(session));
      } finally {
        // Closing a session is a transaction, which waits for a quorum.
        Thread.startVirtualThread(() -> closeSession(session));
      }
    } catch (KeeperException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void closeSession(ZooKeeper session) {
    try {
      session.close();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> T callMember(int id, SessionCall<T> call) {
    var results = new ArrayList<T>();
    waitUntil(
        "member %d answers".formatted(id), () -> tryCall(id, call).map(results::add).isPresent());
    return results.getFirst();
  }

  private boolean createNode(ZooKeeper session) throws KeeperException, InterruptedException {
    String name = "node" + nodeCount++;
    session.create("/" + name, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    return acknowledgedNames.add(name);
  }

  private void createNode(int id) {
    callMember(id, this::createNode);
  }

  /** Does not wait for the commit. */
  private static void proposeNode(ZooKeeper session, String name) {
    session.create(
        "/" + name,
        new byte[0],
        ZooDefs.Ids.OPEN_ACL_UNSAFE,
        CreateMode.PERSISTENT,
        (_, _, _, _) -> {},
        null);
  }

  /** A new session is a transaction, so its first read is current. */
  private List<String> listNodes(int id) {
    return callMember(id, session -> session.getChildren("/", false));
  }

  private void assertMembersAgree(int firstId, int... otherIds) {
    List<String> names = listNodes(firstId);
    assertThat(names).containsAll(acknowledgedNames);
    for (int id : otherIds) {
      assertThat(listNodes(id)).as("member %d", id).containsExactlyInAnyOrderElementsOf(names);
    }
  }

  private Path getDatabaseDirectory(int id) {
    return ensemble.getConfig(id).dataDirectory().resolve("version-2");
  }

  private void failOperation(int id, int index) {
    var nextIndex = new AtomicInteger();
    ensemble.interceptDisk(
        id,
        _ -> {
          if (nextIndex.getAndIncrement() == index) {
            throw new IOException("injected at index=" + index);
          }
        });
  }

  private void writeUntilFailure(int failingId, int writingId) {
    waitUntil(
        "member %d has failed".formatted(failingId),
        () -> {
          if (!ensemble.hasFailed(failingId)) {
            var _ = tryCall(writingId, this::createNode);
          }
          return ensemble.hasFailed(failingId);
        });
    ensemble.stopMember(failingId);
  }

  /** A commit appends, syncs the log and writes the manifest. */
  @Test
  @Execution(CONCURRENT)
  void leaderEndsAtEachFailedStepOfACommitAndKeepsItsVote() {
    for (int index = 0; index < 3; index++) {
      findRoles();
      failOperation(leaderId, index);
      writeUntilFailure(leaderId, followerId);
      ensemble.stopMember(followerId);
      ensemble.startMember(leaderId);
      assertMembersAgree(leaderId, thirdId);
      ensemble.startMember(followerId);
      assertMembersAgree(followerId, thirdId);
    }
  }

  /**
   * The third member stays down, so each election needs the vote of the member that has failed.
   * Each start fails one step later than the one before, until the member commits.
   */
  private void failEachStepUntilCommit(int failingId, int otherId) {
    int acknowledgedCount = acknowledgedNames.size();
    for (int index = 0; acknowledgedNames.size() == acknowledgedCount; index++) {
      var remainingCount = new AtomicInteger(index);
      Thread startingThread = Thread.currentThread();
      ensemble.interceptDisk(
          failingId,
          _ -> {
            if (!Thread.currentThread().equals(startingThread)
                && remainingCount.getAndDecrement() == 0) {
              throw new IOException("injected");
            }
          });
      ensemble.startMember(failingId);
      waitUntil(
          "member %d has failed or committed".formatted(failingId),
          () -> ensemble.hasFailed(failingId) || tryCall(failingId, this::createNode).isPresent());
      ensemble.stopMember(failingId);
      // Otherwise it waits up to 10 s for the rest of the election.
      ensemble.stopMember(otherId);
      ensemble.startMember(otherId);
    }
    ensemble.startMember(failingId);
  }

  @Test
  @Execution(CONCURRENT)
  void memberKeepsItsVoteAfterEachFailedStepOfAnElectionAndASynchronization() {
    ensemble.stopMember(leaderId);
    createNode(followerId);
    ensemble.stopMember(thirdId);

    failEachStepUntilCommit(leaderId, followerId);

    assertMembersAgree(leaderId, followerId);
    ensemble.stopMember(followerId);
    ensemble.startMember(thirdId);
    assertMembersAgree(leaderId, thirdId);
  }

  @Test
  @Execution(CONCURRENT)
  void memberWithADamagedLogDoesNotVoteUntilItHasCopiedTheData() throws Exception {
    ensemble.stopMember(thirdId);
    createNode(followerId);
    ensemble.stopMember(followerId);
    ensemble.stopMember(leaderId);
    try (var logs = Files.newDirectoryStream(getDatabaseDirectory(followerId), "log.*")) {
      for (Path log : logs) {
        String content = Files.readString(log, StandardCharsets.ISO_8859_1);
        int offset = content.indexOf(acknowledgedNames.getLast());
        if (offset >= 0) {
          Files.writeString(log, content.substring(0, offset), StandardCharsets.ISO_8859_1);
        }
      }
    }

    ensemble.startMember(followerId);
    ensemble.startMember(thirdId);
    // Longer than an election. On a slower machine, the test can only miss a bug.
    Thread.sleep(1500);
    assertThat(ensemble.getMember(thirdId).isServing()).isFalse();
    ensemble.startMember(leaderId);
    assertMembersAgree(1, 2, 3);

    ensemble.stopMember(leaderId);
    ensemble.stopMember(followerId);
    ensemble.startMember(followerId);
    assertMembersAgree(followerId, thirdId);
  }

  @Test
  @Execution(CONCURRENT)
  void uncommittedTransactionInTheSnapshotOfAnInterruptedElectionIsDiscarded() {
    callMember(
        leaderId,
        session -> {
          session.exists("/", false);
          IntStream.of(leaderId, followerId).forEach(ensemble::isolateMember);
          try {
            return createNode(session);
          } catch (KeeperException _) {
            return false;
          }
        });
    String uncommittedName = "node" + (nodeCount - 1);
    IntStream.rangeClosed(1, 3).forEach(ensemble::stopMember);
    ensemble.healLinks();

    // The former leader has the longest log. It wins, saves a snapshot, and fails before its epoch.
    ensemble.startMember(leaderId);
    failOperation(leaderId, 1);
    ensemble.startMember(followerId);
    waitUntil("the election is interrupted", () -> ensemble.hasFailed(leaderId));
    ensemble.stopMember(leaderId);
    ensemble.stopMember(followerId);
    ensemble.startMember(followerId);
    ensemble.startMember(thirdId);
    ensemble.waitForLeader();
    ensemble.startMember(leaderId);

    assertThat(listNodes(leaderId)).doesNotContain(uncommittedName);
    ensemble.stopMember(thirdId);
    ensemble.stopMember(leaderId);
    ensemble.startMember(leaderId);
    assertMembersAgree(leaderId, followerId);
  }

  @Test
  @Execution(CONCURRENT)
  void earlyCommitSurvivesALostAcknowledgementASynchronizationAndTheLeadersDeath()
      throws Exception {
    var leaderStopped = new CompletableFuture<Boolean>();
    MemberFailureGuard.DiskInterceptor blockAppends =
        operation -> {
          if (operation.startsWith("append") && leaderStopped.join()) {
            throw new IOException("injected");
          }
        };
    try {
      String name = "early";
      // It is not retried: after an unplanned election, the faults would prevent a quorum.
      var _ =
          tryCall(
              followerId,
              reader -> {
                reader.exists("/", false);
                Optional<Boolean> proposed =
                    tryCall(
                        leaderId,
                        writer -> {
                          writer.exists("/", false);
                          ensemble.interceptDisk(thirdId, blockAppends);
                          ensemble.dropRequests(followerId, leaderId);
                          proposeNode(writer, name);
                          return true;
                        });
                while (proposed.isPresent() && reader.exists("/" + name, false) == null) {
                  Thread.sleep(5);
                }
                return proposed.isPresent() && acknowledgedNames.add(name);
              });
      ensemble.stopMember(followerId);
      ensemble.healLinks(followerId, leaderId);
      ensemble.interceptDisk(followerId, blockAppends);
      ensemble.startMember(followerId);
      // Longer than a synchronization. On a slower machine, the test can only miss a bug.
      Thread.sleep(1500);
      ensemble.stopMember(leaderId);
    } finally {
      leaderStopped.complete(true);
    }
    ensemble.stopMember(followerId);
    ensemble.stopMember(thirdId);
    ensemble.startMember(followerId);
    ensemble.startMember(thirdId);

    assertMembersAgree(followerId, thirdId);
  }

  /** The followers connect at different times, so the leader always has a connection to one. */
  @Test
  @Execution(CONCURRENT)
  void quorumReturnsWhenBothFollowersRejoinALeaderWithAnUncommittedProposal() throws Exception {
    ensemble.stopMember(thirdId);
    // It is not retried: after an unplanned election, the fault would prevent a quorum.
    var _ =
        tryCall(
            leaderId,
            session -> {
              session.exists("/", false);
              ensemble.dropRequests(followerId, leaderId);
              proposeNode(session, "uncommitted");
              return true;
            });
    ensemble.startMember(thirdId);
    // Longer than an election. On a slower machine, the test can only miss a bug.
    Thread.sleep(1500);
    ensemble.healLinks(followerId, leaderId);

    assertMembersAgree(1, 2, 3);
  }

  @Test
  @Execution(CONCURRENT)
  void memberRejoinsAfterInterruptedElectionsHaveRaisedItsEpoch() throws IOException {
    assertMembersAgree(followerId);
    ensemble.stopMember(followerId);
    Path database = getDatabaseDirectory(followerId);
    MemberManifest manifest = MemberManifest.readFile(database);
    manifest.withEpochs(manifest.acceptedEpoch() + 2, manifest.currentEpoch()).writeFile(database);

    ensemble.startMember(followerId);

    assertMembersAgree(followerId, leaderId, thirdId);
  }

  @Test
  @Execution(CONCURRENT)
  void electionEndsAlthoughTheLeaderStoresItsEpochSlowly() {
    ensemble.stopMember(leaderId);
    IntStream.of(followerId, thirdId).forEach(ensemble::stopMember);
    for (int id : List.of(followerId, thirdId)) {
      ensemble.startMember(id);
      RoleStoreMember member = ensemble.getMember(id);
      ensemble.interceptDisk(
          id,
          operation -> {
            if (operation.equals("write the manifest")
                && member.isElected()
                && !member.isServing()) {
              // Longer than the 1 s for which a synchronized follower waits.
              new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, 1300, TimeUnit.MILLISECONDS)
                  .join();
            }
          });
    }

    assertMembersAgree(followerId, thirdId);
  }
}
