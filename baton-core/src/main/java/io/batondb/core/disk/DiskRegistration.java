package io.batondb.core.disk;

import io.batondb.core.metadata.Documents;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.core.port.RoleStore;
import io.batondb.protocol.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a running server's {@link ServerRecord} up to date. Each update is a compare-and-set, so
 * the stored record is newer than every lease renewal that has committed.
 */
public final class DiskRegistration {
  private final NodeEnvironment environment;
  private final DiskIdentity identity;
  private final String path;
  private long version;
  private boolean updating;
  private boolean updateDue;

  /** An earlier run may have renewed its lease until this one started. */
  private long renewedAtNanos;

  DiskRegistration(NodeEnvironment environment, DiskIdentity identity, String path, long version) {
    this.environment = environment;
    this.identity = identity;
    this.path = path;
    this.version = version;
    renewedAtNanos = environment.scheduler().getNanoTime();
  }

  /** Returns the identity as it was at start-up. */
  public DiskIdentity getIdentity() {
    return identity;
  }

  public void updateRecord() {
    updateDue = true;
    if (isIdle()) {
      updateDue = false;
      commitRecord(List.of(), () -> {});
    }
  }

  /**
   * Records a lease renewal, if the role record has {@code roleVersion}. Returns false if nothing
   * can be sent now.
   */
  public boolean tryRecordRenewal(long roleVersion, Runnable onCommitted) {
    if (!isIdle()) {
      return false;
    }
    renewedAtNanos = environment.scheduler().getNanoTime();
    commitRecord(List.of(new RoleStore.Check(Documents.ROLES, roleVersion)), onCommitted);
    return true;
  }

  private boolean isIdle() {
    return !updating && environment.roleStore().isConnected();
  }

  private void commitRecord(List<RoleStore.Operation> checks, Runnable onCommitted) {
    updating = true;
    long renewalAgeMillis =
        TimeUnit.NANOSECONDS.toMillis(environment.scheduler().getNanoTime() - renewedAtNanos);
    var operations = new ArrayList<>(checks);
    operations.add(
        Documents.put(path, version, ServerRecord.create(identity, environment, renewalAgeMillis)));
    environment
        .roleStore()
        .commit(
            operations,
            outcome -> {
              if (outcome == RoleStore.Outcome.CONFLICT) {
                environment.roleStore().read(path, this::adoptVersion);
                return;
              }
              updating = false;
              if (outcome == RoleStore.Outcome.COMMITTED) {
                version++;
                updateDue = false;
                onCommitted.run();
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
    // Otherwise renewals with an old role record could displace every update.
    boolean displaced = updateDue && version == document.version();
    version = document.version();
    if (displaced) {
      updateRecord();
    }
  }
}
