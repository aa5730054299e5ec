package io.batondb.peers;

import java.util.List;
import java.util.concurrent.CompletionStage;

/** The client of one database. A returned stage completes when the server has answered. */
interface Backend {
  void truncateTable() throws Exception;

  /** Returns the number of parcels whose rows belong in one {@link #writeBatch} call. */
  int getParcelsPerBatch();

  CompletionStage<?> writeRow(ScanRow row);

  CompletionStage<?> writeBatch(List<ScanRow> rows);

  /** Returns the rows of {@code parcelId} in scan order, including every acknowledged one. */
  CompletionStage<List<ScanRow>> readParcel(String parcelId);
}
