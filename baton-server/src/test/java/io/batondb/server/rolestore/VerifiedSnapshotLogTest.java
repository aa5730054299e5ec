package io.batondb.server.rolestore;

import static io.batondb.server.rolestore.MemberManifest.NO_ZXID;
import static org.apache.zookeeper.server.util.ZxidUtils.makeZxid;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.server.rolestore.MemberFailureGuard.DiskInterceptor;
import io.batondb.storage.files.FileTrees;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.util.SerializeUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives a member's database as ZooKeeper does, without a network. */
@Timeout(180)
final class VerifiedSnapshotLogTest {
  /** What a member votes with, and what it answers from. */
  private record State(long currentEpoch, long zxid, Set<String> nodeNames) {}

  @TempDir Path directory;
  private final List<RuntimeException> failures = new ArrayList<>();
  private DiskInterceptor interceptor = _ -> {};

  /** One run of a member. */
  private final class Member implements AutoCloseable {
    final VerifiedSnapshotLog log;
    final BoundedDatabase database;

    Member(String name, boolean hasPeers) throws IOException {
      var guard =
          new MemberFailureGuard(
              Duration.ofMinutes(5),
              operation -> interceptor.interceptOperation(operation),
              failures::add);
      log = new VerifiedSnapshotLog(directory.resolve(name), hasPeers, guard);
      database = new BoundedDatabase(log);
      database.loadDataBase();
      guard.setRunning(true);
    }

    State getState() {
      return new State(
          log.getManifest().currentEpoch(),
          database.getDataTreeLastProcessedZxid(),
          Set.copyOf(database.getNode("/").getChildren()));
    }

    void commitAll(List<Request> requests) throws IOException {
      for (Request request : requests) {
        database.append(request);
        database.processTxn(request.getHdr(), request.getTxn(), request.getTxnDigest());
      }
      database.commit();
    }

    void saveSnapshot() {
      log.save(database.getDataTree(), database.getSessionWithTimeOuts(), false);
    }

    void receiveSnapshot(List<Request> history) throws IOException {
      var tree = new DataTree();
      history.forEach(request -> tree.processTxn(request.getHdr(), request.getTxn()));
      var bytes = new ByteArrayOutputStream();
      SerializeUtils.serializeSnapshot(tree, BinaryOutputArchive.getArchive(bytes), Map.of());
      database.deserializeSnapshot(
          BinaryInputArchive.getArchive(new ByteArrayInputStream(bytes.toByteArray())));
      database.setlastProcessedZxid(tree.lastProcessedZxid);
      saveSnapshot();
    }

    @Override
    public void close() throws IOException {
      database.close();
    }
  }

  /** {@link RoleStoreMember#start} sets its own size. */
  @BeforeEach
  void disablePreallocation() {
    FileTxnLog.setPreallocSize(0);
  }

  /** Returns transactions that each create a node: {@code counts[i]} of them in epoch i + 1. */
  private static List<Request> createHistory(int... counts) {
    var tree = new DataTree();
    var history = new ArrayList<Request>();
    for (int epoch = 1; epoch <= counts.length; epoch++) {
      for (int counter = 1; counter <= counts[epoch - 1]; counter++) {
        var header = new TxnHeader(1, 1, makeZxid(epoch, counter), 0, ZooDefs.OpCode.create);
        var transaction =
            new CreateTxn(
                "/%d-%d".formatted(epoch, counter),
                new byte[1],
                ZooDefs.Ids.OPEN_ACL_UNSAFE,
                false,
                history.size() + 1);
        tree.processTxn(header, transaction);
        var request = new Request(1, 1, header.getType(), header, transaction, header.getZxid());
        request.setTxnDigest(
            new TxnDigest(
                tree.getLastProcessedZxidDigest().getDigestVersion(), tree.getTreeDigest()));
        history.add(request);
      }
    }
    return history;
  }

  /** Returns a member of epoch 1 with a snapshot of one transaction, and three more in two logs. */
  private Member createMember() throws IOException {
    List<Request> history = createHistory(4);
    var member = new Member("member", true);
    member.log.setAcceptedEpoch(1);
    member.receiveSnapshot(history.subList(0, 1));
    member.log.setCurrentEpoch(1);
    member.commitAll(history.subList(1, 3));
    member.log.rollLog();
    member.commitAll(history.subList(3, 4));
    return member;
  }

  private Map<String, byte[]> readFiles(String name) throws IOException {
    var contents = new TreeMap<String, byte[]>();
    for (Path file : FileTrees.listTree(directory.resolve(name))) {
      if (Files.isRegularFile(file)) {
        contents.put(file.getFileName().toString(), Files.readAllBytes(file));
      }
    }
    return contents;
  }

  private void writeCopy(Map<String, byte[]> contents) throws IOException {
    FileTrees.deleteTree(directory.resolve("copy"));
    Path database = Files.createDirectories(directory.resolve("copy/version-2"));
    for (var entry : contents.entrySet()) {
      Files.write(database.resolve(entry.getKey()), entry.getValue());
    }
  }

  private State loadState(String name) throws IOException {
    try (var member = new Member(name, true)) {
      return member.getState();
    }
  }

  private State loadCopy(Map<String, byte[]> contents) throws IOException {
    writeCopy(contents);
    return loadState("copy");
  }

  @Test
  void damagedFileGivesTheAcknowledgedStateOrNoVote() throws IOException {
    createMember().close();
    Map<String, byte[]> intact = readFiles("member");
    State expected = loadCopy(intact);
    assertThat(expected.zxid()).isEqualTo(makeZxid(1, 4));
    var random = new Random(1);
    for (var file : intact.entrySet()) {
      var damaged = new TreeMap<>(intact);
      damaged.remove(file.getKey());
      assertThat(loadCopy(damaged).zxid()).as("without %s", file.getKey()).isEqualTo(NO_ZXID);
      for (int offset = 0; offset < file.getValue().length; offset++) {
        byte[] flipped = file.getValue().clone();
        flipped[offset] ^= (byte) (1 << random.nextInt(8));
        for (byte[] content : List.of(flipped, Arrays.copyOf(file.getValue(), offset))) {
          damaged.put(file.getKey(), content);
          State state = loadCopy(damaged);
          if (state.zxid() == NO_ZXID) {
            assertThat(state.nodeNames()).containsExactly("zookeeper");
            // ZooKeeper's reader deletes an empty log.
            damaged.values().removeIf(bytes -> bytes.length == 0);
            assertThat(readFiles("copy")).containsAllEntriesOf(damaged);
          } else {
            assertThat(state).as("file=%s, offset=%d", file.getKey(), offset).isEqualTo(expected);
          }
        }
      }
    }
  }

  @Test
  void onlyMemberRefusesToStartWithADamagedFile() throws IOException {
    createMember().close();
    Files.delete(directory.resolve("member/version-2/log.100000004"));

    assertThatThrownBy(() -> new Member("member", false))
        .hasMessageContaining("the log ends at zxid=0x100000003 instead of lastZxid=0x100000004");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "commit",
        "own snapshot",
        "transactions",
        "later snapshot",
        "earlier snapshot",
        "same snapshot"
      })
  void crashAtAnyStepGivesTheStateBeforeOrAfterTheChange(String change) throws IOException {
    var images = new ArrayList<Map<String, byte[]>>();
    State before;
    State after;
    try (Member member = createMember()) {
      before = member.getState();
      interceptor = _ -> images.add(readFiles("member"));
      if (!change.equals("commit")) {
        // The winner of an election saves its uncommitted transactions too.
        member.saveSnapshot();
      }
      if (change.equals("commit") || change.equals("own snapshot")) {
        member.commitAll(createHistory(5).subList(4, 5));
      } else {
        member.log.setAcceptedEpoch(2);
        switch (change) {
          case "transactions" -> member.commitAll(createHistory(5, 2).subList(4, 7));
          case "later snapshot" -> member.receiveSnapshot(createHistory(3, 2));
          case "earlier snapshot" -> member.receiveSnapshot(createHistory(3));
          default -> member.receiveSnapshot(createHistory(1));
        }
        member.log.setCurrentEpoch(2);
      }
      after = member.getState();
    }
    interceptor = _ -> {};

    assertThat(after).isNotEqualTo(before);
    assertThat(loadCopy(images.getFirst())).isEqualTo(before);
    for (Map<String, byte[]> image : images) {
      State state = loadCopy(image);
      assertThat(state).isIn(before, after);
      assertThat(loadState("copy")).as("after a second start").isEqualTo(state);
    }
    assertThat(loadState("member")).isEqualTo(after);
  }

  @Test
  void tornRecordThatWasNeverAcknowledgedIsRemoved() throws IOException {
    createMember().close();
    Map<String, byte[]> contents = readFiles("member");
    byte[] log = contents.get("log.100000004");
    byte[] torn = Arrays.copyOf(log, log.length + 40);
    Arrays.fill(torn, log.length, torn.length, (byte) 0x7f);
    contents.put("log.100000004", torn);
    contents.put("log.100000006", new byte[7]);
    writeCopy(contents);

    try (var member = new Member("copy", true)) {
      member.commitAll(createHistory(7).subList(4, 7));
    }

    assertThat(loadState("copy").zxid()).isEqualTo(makeZxid(1, 7));
  }

  @Test
  void failedSyncEndsTheMemberAndIsNotRetried() throws IOException {
    try (Member member = createMember()) {
      member.database.append(createHistory(5).getLast());
      interceptor =
          _ -> {
            throw new IOException("EIO");
          };
      assertThatThrownBy(member.database::commit).hasMessageContaining("EIO");
      interceptor = _ -> {};

      assertThatThrownBy(member.database::commit).hasMessageContaining("EIO");
      assertThatThrownBy(() -> member.log.requireDurable(makeZxid(1, 4)))
          .hasMessageContaining("EIO");
    }
    assertThat(failures).hasSize(1);
    assertThat(loadState("member").zxid()).isEqualTo(makeZxid(1, 4));
  }

  @Test
  void hungOperationEndsTheMember() {
    var failure = new CompletableFuture<RuntimeException>();
    var guard = new MemberFailureGuard(Duration.ofMillis(20), _ -> {}, failure::complete);

    assertThat(guard.callOperation("sync the log", failure::join))
        .hasMessage("cannot sync the log within diskTimeout=20 ms");
    assertThatThrownBy(guard::requireNoFailure).hasCause(failure.join());
  }

  @Test
  void memberDoesNotVoteWithATransactionThatIsOnlyInMemory() throws IOException {
    try (Member member = createMember()) {
      member.log.requireDurable(makeZxid(1, 4));

      assertThatThrownBy(() -> member.log.requireDurable(makeZxid(1, 5))).isIn(failures);
    }
  }

  @Test
  void memberThatDiffersFromTheLeaderEndsAndThenHasNoVote() throws IOException {
    try (Member member = createMember()) {
      Set<String> fileNames = readFiles("member").keySet();

      assertThatThrownBy(() -> member.commitAll(createHistory(3, 1).subList(3, 4)))
          .hasMessage("the database differs from the leader's at zxid=0x200000001")
          .isIn(failures);
      assertThat(loadState("member").zxid()).isEqualTo(NO_ZXID);
      assertThat(readFiles("member").keySet()).isEqualTo(fileNames);
    }
  }

  @Test
  void directoryOfAnEarlierReleaseIsVerifiedAndGetsAManifest() throws IOException {
    createMember().close();
    Map<String, byte[]> contents = readFiles("member");
    State expected = loadCopy(contents);
    contents.remove("manifest");
    contents.put("acceptedEpoch", new byte[] {'3'});
    contents.put("currentEpoch", new byte[] {'1'});

    assertThat(loadCopy(contents)).isEqualTo(expected);
    assertThat(readFiles("copy")).doesNotContainKeys("acceptedEpoch", "currentEpoch");
    assertThat(MemberManifest.readFile(directory.resolve("copy/version-2")))
        .isEqualTo(new MemberManifest(3, 1, makeZxid(1, 1), makeZxid(1, 4)));

    var killedDuringSynchronization = new TreeMap<>(contents);
    killedDuringSynchronization.put("currentEpoch", new byte[] {'0'});
    assertThat(loadCopy(killedDuringSynchronization).zxid()).isEqualTo(NO_ZXID);
    contents.remove("log.100000002");
    assertThat(loadCopy(contents).zxid()).isEqualTo(NO_ZXID);
    assertThat(loadState("copy").zxid()).as("after a second start").isEqualTo(NO_ZXID);
  }
}
