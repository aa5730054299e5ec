package io.batondb.cql.statement;

import io.batondb.client.ClientCore;
import io.batondb.protocol.Permission;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A statement with its values, which is started once. */
public interface Execution {
  /** Returns READ for a select, WRITE for a write, and both for a write with a condition. */
  Set<Permission> getPermissions();

  /** Returns the memory that its keys and rows take until it ends. */
  long estimateBytes();

  /**
   * Starts the statement, under the thread rules of {@code core}. The future fails with a {@code
   * BatonException} or a {@code CqlException}. Any code but OUTCOME_UNKNOWN means that no row has
   * been written.
   */
  CompletableFuture<StatementResult> start(ClientCore core);
}
