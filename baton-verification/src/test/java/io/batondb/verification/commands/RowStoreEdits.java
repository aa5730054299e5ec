package io.batondb.verification.commands;

import io.batondb.core.port.RowBatch;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.Table;
import io.batondb.storage.rows.LocalRowStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Makes one replica differ from the others. */
public final class RowStoreEdits {
  private RowStoreEdits() {}

  /** Writes {@code row} to a stopped server's row store, past its log. */
  public static void insertRow(
      Path dataDirectory, int partitionCount, Table table, Map<String, ?> row) throws Exception {
    var codec = new RowCodec(table.schema());
    byte[] key = codec.encodeKey(row);
    var rows = new RowBlock.Builder();
    rows.add(key, codec.encodeValue(row), RowBlock.NO_VERSION);
    var committed = new CompletableFuture<Boolean>();
    try (ExecutorService owner = Executors.newSingleThreadExecutor();
        var store =
            LocalRowStore.open(
                dataDirectory.resolve("rows"), owner, committed::completeExceptionally)) {
      owner
          .submit(() -> {
            store.write(
                RowKeys.getPartition(key, 0, partitionCount),
                List.of(new RowBatch(table.id(), 1, 1, rows.build())));
            store.checkpointStates(Map.of(), () -> committed.complete(true));
          })
          .get();
      committed.get();
    }
  }
}
