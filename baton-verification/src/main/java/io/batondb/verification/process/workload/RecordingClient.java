package io.batondb.verification.process.workload;

import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.Site;
import io.batondb.client.BatonClient;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Consistency;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.history.Writer;
import io.batondb.verification.process.ProcessDeployment;
import io.batondb.verification.process.RecordedTable;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The Java client as one writer of the history. Not thread-safe. */
public final class RecordingClient {
  private final BatonClient client;
  private final String tableName;
  private final History history;
  private final Writer writer;

  /** With {@link WritePath#INBOUND}, {@code client} must be one of the third cluster. */
  public RecordingClient(BatonClient client, History history, String name, WritePath path) {
    this(client, RowKey.TABLE, history, name, path);
  }

  private RecordingClient(
      BatonClient client, String tableName, History history, String name, WritePath path) {
    this.client = client;
    this.tableName = tableName;
    this.history = history;
    writer = history.createWriter(name, path);
  }

  /** Creates a client of the pair in {@code site}, or of the third cluster for its site. */
  public static RecordingClient create(ProcessDeployment deployment, Site site, String name) {
    return create(deployment, deployment.getTables().getMain(), site, name);
  }

  static RecordingClient create(
      ProcessDeployment deployment, RecordedTable table, Site site, String name) {
    LocalDeployment processes = deployment.getProcesses();
    boolean inbound = site == Site.THIRD;
    return new RecordingClient(
        deployment.createClient(
            inbound ? processes.getThirdClientConfig() : processes.getClientConfig(site)),
        table.name(),
        table.history(),
        name,
        inbound ? WritePath.INBOUND : WritePath.CLIENT);
  }

  Writer getWriter() {
    return writer;
  }

  /** Puts a row, and returns the acknowledged write. */
  public Write put(RowKey key) {
    Write write = writer.beginPut(key.getName());
    sendWrite(key, write);
    return write;
  }

  /** Deletes a row, and returns the acknowledged write. */
  public Write delete(RowKey key) {
    Write write = writer.beginDelete(key.getName());
    sendWrite(key, write);
    return write;
  }

  /** Sends {@code write}, records its outcome, and returns its receipt or throws its error. */
  Receipt sendWrite(RowKey key, Write write) {
    try {
      Receipt receipt =
          write.isDelete()
              ? client.delete(tableName, key.toColumns())
              : client.put(tableName, key.toRow(write));
      write.acknowledge(receipt, null);
      return receipt;
    } catch (BatonException exception) {
      if (exception.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        write.refuse();
      }
      throw exception;
    }
  }

  /** Records a read of the parcel of {@code key}, and returns the value of {@code key} or null. */
  public @Nullable String readValue(RowKey key, ReadOptions options) {
    long invokedAt = history.getTime();
    List<RowKey.Entry> entries =
        client
            .queryAll(tableName, KeyRange.of(key.parcel()), options)
            .map(RowKey::toEntry)
            .toList();
    key.recordParcelRead(history, invokedAt, entries, options.consistency());
    return entries.stream()
        .filter(entry -> entry.key().equals(key.getName()))
        .findFirst()
        .map(RowKey.Entry::value)
        .orElse(null);
  }

  /** Sends {@code write}, and records its acknowledgement. */
  CompletableFuture<Void> sendWriteAsync(RowKey key, Write write) {
    return (write.isDelete()
            ? client.deleteAsync(tableName, key.toColumns())
            : client.putAsync(tableName, key.toRow(write)))
        .thenAccept(receipt -> write.acknowledge(receipt, null));
  }

  /** Sends and records a strong read of {@code key}. */
  CompletableFuture<Void> readStrongAsync(RowKey key) {
    long invokedAt = history.getTime();
    return client
        .getAsync(tableName, key.toColumns(), ReadOptions.STRONG)
        .thenAccept(row ->
            history.recordRead(
                invokedAt,
                key.getName(),
                row.map(RowKey::toEntry).map(RowKey.Entry::value).orElse(null),
                Consistency.STRONG));
  }

  void close() {
    client.close();
  }
}
