package io.batondb.core.disk;

import io.batondb.core.metadata.Documents;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.core.port.RoleStore;
import io.batondb.protocol.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a running server's {@link ServerRecord} up to date. */
public final class DiskRegistration {
  private final NodeEnvironment environment;
  private final DiskIdentity identity;
  private final String path;
  private long version;
  private boolean updating;

  DiskRegistration(NodeEnvironment environment, DiskIdentity identity, String path, long version) {
    this.environment = environment;
    this.identity = identity;
    this.path = path;
    this.version = version;
  }

  /** Returns the identity as it was at start-up. */
  public DiskIdentity getIdentity() {
    return identity;
  }

  public void updateRecord() {
    if (updating || !environment.roleStore().isConnected()) {
      return;
    }
    updating = true;
    environment
        .roleStore()
        .commit(
            List.of(Documents.put(path, version, ServerRecord.create(identity, environment))),
            outcome -> {
              if (outcome == RoleStore.Outcome.CONFLICT) {
                environment.roleStore().read(path, this::adoptVersion);
                return;
              }
              updating = false;
              if (outcome == RoleStore.Outcome.COMMITTED) {
                version++;
              }
            });
  }

  private void adoptVersion(RoleStore.@Nullable Document document) {
    updating = false;
    if (document == null) {
      return;
    }
    if (document.version() > 0
        && Json.decode(document.data(), ServerRecord.class).diskId() != identity.diskId()) {
      throw new IllegalStateException("another process has registered its disk at path=" + path);
    }
    version = document.version();
  }
}
