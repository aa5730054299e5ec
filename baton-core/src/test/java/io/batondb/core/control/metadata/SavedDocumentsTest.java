package io.batondb.core.control.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.recovery.RoleStoreCopy;
import io.batondb.core.control.recovery.RoleStoreRestore;
import io.batondb.core.node.ServerFixture;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SavedDocumentsTest {
  private final ServerFixture server = new ServerFixture();
  private final RoleRecord storedRoles = server.metadata.getRoles();
  private final RoleRecord savedRoles = server.createRoles(2, Role.OFFLINE, Role.ACTIVE, null);

  @Test
  void storeThatIsOlderThanTheSavedRolesGivesNoLease() {
    offerSavedRoles();
    server.renewLease();

    assertThat(server.metadata.getRoles()).isEqualTo(savedRoles);
    assertThat(server.context.lease().isValid()).isFalse();
  }

  @Test
  void restoreOfTheStoreOverridesTheSavedRoles() {
    RoleStoreRestore.run(
        server.roleStore, RoleStoreCopy.create("other", server.metadata.listDocuments()), _ -> {});
    server.scheduler.runTasks();

    offerSavedRoles();

    assertThat(server.metadata.getRoles()).isEqualTo(storedRoles);
  }

  private void offerSavedRoles() {
    var finished = new AtomicBoolean();
    new SavedDocuments(
            List.of(
                new CachedDocument(Documents.FORMAT, 1, DocumentFormat.CURRENT).encode(),
                new CachedDocument(Documents.ROLES, savedRoles.version(), savedRoles).encode()))
        .offerTo(server.metadata, server.roleStore, () -> finished.set(true));
    server.scheduler.runTasks();
    assertThat(finished).isTrue();
  }
}
