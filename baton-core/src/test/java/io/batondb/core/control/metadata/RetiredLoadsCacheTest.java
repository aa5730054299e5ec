package io.batondb.core.control.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.recovery.RoleStoreCopy;
import io.batondb.core.control.recovery.RoleStoreRestore;
import io.batondb.core.message.LoadChangeLog;
import io.batondb.core.node.ManualRoleStore;
import io.batondb.core.node.ServerFixture;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.ProducerId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restored role store has the ids that were retired while a server's watch saw no change. */
class RetiredLoadsCacheTest {
  private static final int TABLE_ID = 1;
  private static final String LOAD_ID = "retired";

  private final ServerFixture server = new ServerFixture();

  private static LoadRecord createEndedLoad(String loadId) {
    return new LoadRecord(TABLE_ID, loadId, 1, 1).complete(0);
  }

  private static String getShardPath(String loadId) {
    return RetiredLoads.getPath(ProducerId.forLoad(TABLE_ID, loadId));
  }

  /** Omits the records of loads, whose restore would only take time. */
  private static RoleStoreCopy copyDocuments(ServerFixture source) {
    return RoleStoreCopy.create(
        "server-1",
        source.metadata.listDocuments().stream()
            .filter(document -> !(document.content() instanceof LoadRecord))
            .toList());
  }

  private static RoleStoreCopy copyAfterRetirement(String loadId) {
    var source = new ServerFixture();
    source.metadata.getLoadStates().offerRecord(createEndedLoad(loadId));
    source.metadata.getLoadStates().forgetLoad(createEndedLoad(loadId));
    return copyDocuments(source);
  }

  private boolean isRetiredAfterRestore(RoleStoreCopy copy, String loadId) {
    RoleStore emptyStore = new ManualRoleStore(server.scheduler);
    RoleStoreRestore.run(emptyStore, copy, restored -> assertThat(restored).isTrue());
    server.scheduler.runTasks();
    var shards = new ArrayList<RoleStore.Document>();
    emptyStore.watch(getShardPath(loadId), shards::add);
    return shards.getFirst().version() > 0
        && Json.decode(shards.getFirst().data(), RetiredLoads.class)
            .mayContain(ProducerId.forLoad(TABLE_ID, loadId));
  }

  @Test
  void restoreHasTheIdsThatAnyCopyOfAShardHas() {
    String otherId =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "other" + index)
            .filter(loadId -> getShardPath(loadId).equals(getShardPath(LOAD_ID)))
            .findFirst()
            .orElseThrow();
    RoleStoreCopy first = copyAfterRetirement(LOAD_ID);
    RoleStoreCopy merged = RoleStoreCopy.mergeCopies(List.of(first, copyAfterRetirement(otherId)));

    assertThat(isRetiredAfterRestore(first, LOAD_ID)).isTrue();
    assertThat(isRetiredAfterRestore(first, otherId)).isFalse();
    assertThat(isRetiredAfterRestore(merged, LOAD_ID)).isTrue();
    assertThat(isRetiredAfterRestore(merged, otherId)).isTrue();
  }

  @Test
  void serverThatHasMissedAWholeLoadReadsItsShardAgain() {
    LoadStates loads = server.metadata.getLoadStates();
    loads.offerChangeLog(new LoadChangeLog("pair-id", 1, 0, 1, List.of()));
    RetiredLoads shard = RetiredLoads.EMPTY.withLoad(ProducerId.forLoad(TABLE_ID, LOAD_ID));
    server.roleStore.commit(List.of(Documents.put(getShardPath(LOAD_ID), 0, shard)), _ -> {});
    IntStream.range(0, Limits.RETAINED_ENDED_LOAD_COUNT)
        .forEach(index -> loads.offerRecord(createEndedLoad("later" + index)));
    loads.offerChangeLog(
        new LoadChangeLog("pair-id", 2, Limits.RETAINED_ENDED_LOAD_COUNT, 1, List.of()));

    for (int index = 0; index < RetiredLoads.SHARD_COUNT; index++) {
      loads.refreshRetiredLoads(server.roleStore);
      server.scheduler.runTasks();
    }

    assertThat(isRetiredAfterRestore(copyDocuments(server), LOAD_ID)).isTrue();
  }
}
