package io.batondb.core.control.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.node.ManualRoleStore;
import io.batondb.core.node.ServerFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RoleStoreRestoreTest {
  private final ServerFixture server = new ServerFixture();
  private final RoleStore emptyStore = new ManualRoleStore(server.scheduler);
  private final List<Boolean> results = new ArrayList<>();
  private final TreeMap<Long, Boolean> completeByVersion = new TreeMap<>();

  @Test
  void roleRecordThatTakesSeveralTransactionsIsCompleteOnlyAfterTheLast() {
    server.metadata.offer(server.metadata.getRoles().withVersions(4500, 0));

    RoleStoreRestore.run(
        emptyStore, RoleStoreCopy.create("east-1", server.metadata.listDocuments()), results::add);
    observeRoleRecord();
    server.scheduler.runTasks();

    assertThat(results).containsExactly(true);
    assertThat(completeByVersion).hasToString("{0=false, 2000=false, 4000=false, 4500=true}");
  }

  private void observeRoleRecord() {
    emptyStore.read(
        Documents.ROLES,
        stored -> {
          completeByVersion.put(stored.version(), RoleStoreRestore.isComplete(stored));
          if (results.isEmpty()) {
            observeRoleRecord();
          }
        });
  }
}
