package io.batondb.cql.server;

import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import com.datastax.oss.protocol.internal.response.error.WriteTimeout;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.RowsMetadata;
import com.datastax.oss.protocol.internal.response.result.SetKeyspace;
import io.batondb.client.ClientCore;
import io.batondb.cql.schema.SchemaChanges;
import io.batondb.cql.statement.Execution;
import io.batondb.cql.statement.PreparedStatement;
import io.batondb.cql.statement.StatementResult;
import io.batondb.cql.statement.Statements;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Parser;
import io.batondb.cql.syntax.Statement;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.DurationFormat;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.Permission;
import io.batondb.protocol.schema.QualifiedName;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One QUERY, PREPARE, EXECUTE or BATCH, from its frame to its response. */
final class Request {
  /** Keys of the custom payload. */
  private static final String TIMEOUT_KEY = "baton-timeout";

  private static final String RECEIPT_KEY = "baton-receipt";

  static final Duration MAX_TIMEOUT = Duration.ofMinutes(1);

  /**
   * For this long after its timeout, a leader may still admit a write: 100 ms because a batch has
   * the deadline of its last row, and 250 ms for the difference between two servers' agreed times.
   */
  private static final Duration ADMISSION_MARGIN = Duration.ofMillis(350);

  private static final int OVERHEAD_BYTES = 1024;
  private static final Message NO_ROWS =
      com.datastax.oss.protocol.internal.response.result.Void.INSTANCE;

  private final Session session;
  private final Backend backend;
  private final RequestBudget budget;
  private final Frame frame;
  private final long startNanos;
  private Duration timeout;
  private long reservedBytes;
  private boolean answered;

  Request(Session session, Backend backend, RequestBudget budget, Frame frame, long startNanos) {
    this.session = session;
    this.backend = backend;
    this.budget = budget;
    this.frame = frame;
    this.startNanos = startNanos;
    timeout = session.getDriver().getTimeout();
  }

  void start() {
    try {
      readTimeout();
      requireRemainingTime();
      reserveBytes(OVERHEAD_BYTES + (long) CqlLimits.DECODED_BYTES_PER_BYTE * frame.size);
      switch (frame.message) {
        case Execute execute -> executePrepared(execute);
        case Query query ->
            continueWith(
                backend.createPlan(parse(query.query), getClient()),
                plan -> runPlan(plan, query.options));
        case Prepare prepare -> prepareStatement(prepare.cqlQuery);
        case Batch batch -> executeBatch(batch);
        default ->
            throw CqlException.protocol("unexpected message with opcode=%d", frame.message.opcode);
      }
    } catch (RuntimeException e) {
      respond(ErrorResponses.createError(e));
    }
  }

  private void readTimeout() {
    ByteBuffer value = frame.customPayload.get(TIMEOUT_KEY);
    if (value != null) {
      timeout = DurationFormat.parse(StandardCharsets.UTF_8.decode(value.duplicate()).toString());
      if (!timeout.isPositive() || timeout.compareTo(MAX_TIMEOUT) > 0) {
        throw CqlException.invalid(
            "%s=%s must be from 1ms to 1m", TIMEOUT_KEY, DurationFormat.format(timeout));
      }
    }
  }

  /**
   * More abandoned requests may follow an expired one, also from the driver's own buffers, and
   * nothing marks their end. So the connection takes no further request.
   */
  private void requireRemainingTime() {
    if (!getRemainingTime().isPositive()) {
      session.closeWhenIdle();
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "the request may have waited for this server for longer than timeout="
              + DurationFormat.format(timeout));
    }
  }

  /** All steps of a request share its timeout. */
  private Duration getRemainingTime() {
    return timeout.minusNanos(System.nanoTime() - startNanos);
  }

  /** In this order, a pause between the two readings only makes the deadline earlier. */
  private long computeDeadline() {
    long nowNanos = backend.getRouter().getScheduler().getNanoTime();
    return nowNanos + getRemainingTime().toNanos();
  }

  private ClientCore getClient() {
    return backend.getCore().withDeadline(computeDeadline()).withPageBudget(this::reserveBytes);
  }

  /** A read may outlive its request, if another read of that request has failed. */
  private void reserveBytes(long byteCount) {
    if (!answered) {
      budget.reserveBytes(byteCount);
      reservedBytes += byteCount;
    }
  }

  private Statement parse(String text) {
    return Parser.parseStatement(text, session.getKeyspace());
  }

  private <T> void continueWith(CompletableFuture<T> step, Consumer<T> next) {
    step.whenComplete((value, failure) -> {
      try {
        if (failure == null) {
          next.accept(value);
        } else {
          respond(ErrorResponses.createError(failure));
        }
      } catch (RuntimeException e) {
        respond(ErrorResponses.createError(e));
      }
    });
  }

  private void prepareStatement(String text) {
    Statement statement = parse(text);
    byte[] id = PlanCache.computeId(text, statement, session.getKeyspace());
    continueWith(
        backend.createPlan(statement, getClient()),
        plan -> {
          backend.cachePlan(id, plan, text.length());
          int[] keyIndexes =
              plan instanceof Plan.Data data ? data.statement().getPartitionKeyIndexes() : null;
          respond(
              new Prepared(
                  id,
                  null,
                  new RowsMetadata(plan.getVariables(), null, keyIndexes, null),
                  plan.getResultColumns().isEmpty()
                      ? new RowsMetadata(0, null, null, null)
                      : new RowsMetadata(plan.getResultColumns(), null, null, null)));
        });
  }

  private void executePrepared(Execute execute) {
    Plan plan = backend.getPlans().findPlan(execute.queryId);
    if (plan == null) {
      respondUnprepared(execute.queryId);
    } else {
      runPlan(plan, execute.options);
    }
  }

  private void respondUnprepared(byte[] id) {
    respond(
        new Unprepared(
            "the statement is not prepared on this server, or its table has changed", id));
  }

  private void runPlan(Plan plan, QueryOptions options) {
    switch (plan) {
      case Plan.Data data ->
          // A driver may have kept the result columns that an earlier version of the table had.
          runExecution(
              data.statement().bind(options),
              options.skipMetadata && !data.selectsAll() && !data.getResultColumns().isEmpty());
      case Plan.SystemSelect select ->
          respond(
              createRows(select.query().selectRows(session.createSystemView(), options), false));
      case Plan.Use use -> useKeyspace(use.keyspace());
      case Plan.SchemaChange change ->
          continueWith(
              new SchemaChanges(backend.getRouter(), session.getCaller(), computeDeadline())
                  .runStatement(change.statement()),
              result -> respond(result.message(), Map.of(), result.warnings()));
    }
  }

  private void useKeyspace(String keyspace) {
    if (!QualifiedName.SYSTEM_KEYSPACES.contains(keyspace)
        && !backend.getCatalog().listKeyspaces().contains(keyspace)) {
      throw CqlException.invalid("Keyspace '%s' does not exist", keyspace);
    }
    session.setKeyspace(keyspace);
    respond(new SetKeyspace(keyspace));
  }

  private void executeBatch(Batch batch) {
    var statements = new ArrayList<PreparedStatement>();
    CompletableFuture<?> planned = CompletableFuture.completedFuture(statements);
    for (Object item : batch.queriesOrIds) {
      if (item instanceof byte[] id) {
        Plan plan = backend.getPlans().findPlan(id);
        if (plan == null) {
          respondUnprepared(id);
          return;
        }
        planned = planned.thenRun(() -> statements.add(requireData(plan)));
      } else {
        String keyspace = session.getKeyspace();
        planned =
            planned
                .thenCompose(_ ->
                    backend.createPlan(Parser.parseStatement((String) item, keyspace), getClient()))
                .thenAccept(plan -> statements.add(requireData(plan)));
      }
    }
    continueWith(planned, _ -> runExecution(Statements.bindBatch(batch, statements), false));
  }

  private static PreparedStatement requireData(Plan plan) {
    if (plan instanceof Plan.Data data) {
      return data.statement();
    }
    throw CqlException.invalid(
        "Invalid statement in batch: only UPDATE, INSERT and DELETE statements are allowed");
  }

  private void runExecution(Execution execution, boolean omitsMetadata) {
    // The client has this server's certificate, so nothing else restricts the caller.
    for (Permission permission : execution.getPermissions()) {
      if (!session.getCaller().hasPermission(permission)) {
        throw session.getCaller().createRefusal(permission, "the statement");
      }
    }
    reserveBytes(execution.estimateBytes());
    continueWith(
        execution.start(getClient()),
        result ->
            respond(
                result.rows() == null ? NO_ROWS : createRows(result.rows(), omitsMetadata),
                result.receipt() != null && frame.customPayload.containsKey(RECEIPT_KEY)
                    ? Map.of(RECEIPT_KEY, ByteBuffer.wrap(Json.encode(result.receipt())))
                    : Map.of(),
                List.of()));
  }

  private static Message createRows(StatementResult.Rows rows, boolean omitsMetadata) {
    return new EncodedRows(
        omitsMetadata
            ? new RowsMetadata(rows.columns().size(), rows.pagingState(), null, null)
            : new RowsMetadata(rows.columns(), rows.pagingState(), null, null),
        rows.data());
  }

  /** An unknown outcome is reported only once the write cannot follow the caller's next one. */
  private void respond(Message message) {
    Duration delay =
        message instanceof WriteTimeout ? getRemainingTime().plus(ADMISSION_MARGIN) : Duration.ZERO;
    if (delay.isPositive()) {
      backend
          .getRouter()
          .getScheduler()
          .schedule(delay, () -> respond(message, Map.of(), List.of()));
    } else {
      respond(message, Map.of(), List.of());
    }
  }

  private void respond(Message message, Map<String, ByteBuffer> payload, List<String> warnings) {
    if (!answered) {
      answered = true;
      budget.releaseBytes(reservedBytes);
      session.finishRequest(frame.streamId, message, payload, warnings);
    }
  }
}
