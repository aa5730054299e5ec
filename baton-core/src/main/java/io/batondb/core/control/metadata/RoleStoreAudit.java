package io.batondb.core.control.metadata;

import io.batondb.core.common.ProblemSource;
import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a role store that has forgotten or replaced a document which this server holds. A watch
 * may lag, so only a read after a transaction counts as evidence.
 */
public final class RoleStoreAudit implements ProblemSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleStoreAudit.class);
  private static final long CONFIRMATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ServerInfo self;
  private final Scheduler scheduler;
  private final RoleStore store;
  private final MetadataCache metadata;
  private final Map<String, Conflict> conflictsByPath = new TreeMap<>();

  /** The last document from the store, while it has not been found equal to this server's copy. */
  private final Map<String, RoleStore.Document> unverifiedByPath = new HashMap<>();

  private final Map<String, Long> verifiedVersionsByPath = new HashMap<>();
  private List<CachedDocument> previousCopies = List.of();
  private long nextConfirmationNanos = Long.MIN_VALUE;

  /** With equal versions, the contents differ. */
  private record Conflict(long storedVersion, long heldVersion) {}

  public RoleStoreAudit(
      ServerInfo self, Scheduler scheduler, RoleStore store, MetadataCache metadata) {
    this.self = self;
    this.scheduler = scheduler;
    this.store = store;
    this.metadata = metadata;
  }

  /** Follows the records that other servers report as forgotten. */
  public void start() {
    store.watch(Documents.FORGOTTEN_ROLES, this::adoptForgottenRoles);
  }

  /** Runs every 200 ms. A copy from a peer gets one interval for the store's watch to follow. */
  public void advance() {
    unverifiedByPath.putAll(metadata.takeWatchedDocuments());
    List<CachedDocument> suspects =
        previousCopies.stream().filter(copy -> !verifyCopy(copy)).toList();
    previousCopies = metadata.listAuditedDocuments();
    if (!suspects.isEmpty()
        && store.isConnected()
        && scheduler.getNanoTime() >= nextConfirmationNanos) {
      nextConfirmationNanos = scheduler.getNanoTime() + CONFIRMATION_INTERVAL_NANOS;
      store.commit(
          List.of(new RoleStore.Check(Documents.ROLES, metadata.getRoles().version())),
          outcome -> {
            if (outcome != RoleStore.Outcome.UNKNOWN) {
              suspects.forEach(
                  copy -> store.read(copy.path(), stored -> judgeDocument(copy, stored)));
            }
          });
    }
  }

  /** Returns whether the store's last document gives no cause to doubt that it has {@code copy}. */
  private boolean verifyCopy(CachedDocument copy) {
    RoleStore.Document stored = unverifiedByPath.get(copy.path());
    if (stored == null) {
      return verifiedVersionsByPath.getOrDefault(copy.path(), 0L) >= copy.version();
    }
    if (stored.version() == copy.version()
        && (stored.version() == 0
            || Json.decode(stored.data(), copy.content().getClass()).equals(copy.content()))) {
      unverifiedByPath.remove(copy.path());
      verifiedVersionsByPath.put(copy.path(), copy.version());
    } else if (stored.version() <= copy.version()) {
      return false;
    }
    conflictsByPath.computeIfPresent(
        copy.path(), (_, conflict) -> conflict.heldVersion() <= copy.version() ? null : conflict);
    return true;
  }

  /** {@code stored} was read after a transaction that began while this server held {@code copy}. */
  private void judgeDocument(CachedDocument copy, RoleStore.@Nullable Document stored) {
    if (stored == null) {
      return;
    }
    unverifiedByPath.put(copy.path(), stored);
    if (verifyCopy(copy)) {
      return;
    }
    var conflict = new Conflict(stored.version(), copy.version());
    if (!conflict.equals(conflictsByPath.put(copy.path(), conflict))) {
      LOGGER.warn("{}", describeConflict(copy.path(), conflict));
    }
    if (copy.path().equals(Documents.ROLES)
        && stored.version() > 0
        && stored.version() < copy.version()) {
      publishForgottenRoles(
          new ForgottenRoles((RoleRecord) copy.content(), metadata.getRecoveries()));
    }
  }

  private void publishForgottenRoles(ForgottenRoles forgotten) {
    store.read(
        Documents.FORGOTTEN_ROLES,
        stored -> {
          if (stored != null && adoptForgottenRoles(stored) < forgotten.roles().version()) {
            store.commit(
                List.of(Documents.put(stored.path(), stored.version(), forgotten)), _ -> {});
          }
        });
  }

  /** Returns the version of the role record in {@code document}, or 0. */
  private long adoptForgottenRoles(RoleStore.Document document) {
    if (document.version() == 0) {
      return 0;
    }
    ForgottenRoles forgotten = Json.decode(document.data(), ForgottenRoles.class);
    forgotten.offerTo(metadata);
    return forgotten.roles().version();
  }

  /**
   * Follows a transaction that has checked the version of {@code roles}. Runs {@code onConfirmed}
   * if the store also has their content, and no server has reported a later record as forgotten.
   */
  public void confirmRoles(RoleRecord roles, Runnable onConfirmed) {
    var pendingCount = new AtomicInteger(2);
    Consumer<Boolean> onResult =
        confirmed -> {
          if (confirmed && pendingCount.decrementAndGet() == 0) {
            onConfirmed.run();
          }
        };
    store.read(
        Documents.ROLES,
        stored -> {
          judgeDocument(new CachedDocument(Documents.ROLES, roles.version(), roles), stored);
          onResult.accept(
              stored != null
                  && stored.version() == roles.version()
                  && !conflictsByPath.containsKey(Documents.ROLES));
        });
    store.read(
        Documents.FORGOTTEN_ROLES,
        stored ->
            onResult.accept(stored != null && adoptForgottenRoles(stored) <= roles.version()));
  }

  /** Returns whether the store has another role record with the version of this server's. */
  public boolean contradictsRoles() {
    long version = metadata.getRoles().version();
    return new Conflict(version, version).equals(conflictsByPath.get(Documents.ROLES));
  }

  public boolean hasConflict() {
    return !conflictsByPath.isEmpty();
  }

  @Override
  public void collectProblems(List<Problem> problems) {
    if (hasConflict()) {
      String causes =
          conflictsByPath.entrySet().stream()
              .map(entry -> describeConflict(entry.getKey(), entry.getValue()))
              .collect(Collectors.joining("; "));
      problems.add(
          new Problem(
              Problem.Kind.ROLE_STORE_CONFLICT,
              self.cluster(),
              self.name(),
              null,
              causes
                  + "; replace the damaged member, or empty all members and run 'baton recover role-store'"));
    }
  }

  private static String describeConflict(String path, Conflict conflict) {
    return "the role store has path=%s at version=%d, but this server has %s"
        .formatted(
            path,
            conflict.storedVersion(),
            conflict.storedVersion() == conflict.heldVersion()
                ? "other content"
                : "version=" + conflict.heldVersion());
  }
}
