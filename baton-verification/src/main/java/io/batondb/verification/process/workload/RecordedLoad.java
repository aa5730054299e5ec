package io.batondb.verification.process.workload;

import io.batondb.cli.PairSession;
import io.batondb.producer.Destination;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.ProducerId;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.history.Writer;
import io.batondb.verification.process.ProcessDeployment;
import io.batondb.verification.process.RecordedTable;
import io.batondb.verification.simulation.workload.RowKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The rows of one bulk load, as CSV and as one writer of the history. Not thread-safe. */
public final class RecordedLoad {
  private final ProcessDeployment deployment;
  private final RecordedTable table;
  private final Writer writer;
  private final long openEpoch;
  private int acknowledgedRowCount;
  private long rowVersion;

  /** Must be created before the load opens. */
  public RecordedLoad(ProcessDeployment deployment, String loadId) throws InterruptedException {
    this(deployment, deployment.getTables().getMain(), loadId);
  }

  RecordedLoad(ProcessDeployment deployment, RecordedTable table, String loadId)
      throws InterruptedException {
    this.deployment = deployment;
    this.table = table;
    openEpoch = deployment.getKnownEpoch();
    writer = table.history().createWriter(loadId, WritePath.LOAD);
  }

  public String getId() {
    return writer.getName();
  }

  /** Adds a put of each of {@code keys} to the load, and returns the rows as CSV with a header. */
  public String addRows(List<RowKey> keys) {
    var csv = new StringBuilder("parcel,hop,value\n");
    for (RowKey key : keys) {
      String value = writer.beginPut(key.getName()).getValue();
      csv.append(key.parcel()).append(',').append(key.hop()).append(',').append(value).append('\n');
    }
    return csv.toString();
  }

  /** Like the other form, for {@code rowCount} shared and unique keys. */
  public String addRows(int rowCount, RandomGenerator random) {
    var keys = new KeyGenerator(getId() + "-" + writer.getWrites().size(), random);
    return addRows(Stream.generate(keys::drawKey).limit(rowCount).toList());
  }

  /** Adds {@code rowCount} rows, and returns a file with them for {@code baton load}. */
  public Path writeFile(int rowCount, RandomGenerator random) throws IOException {
    return Files.writeString(
        deployment.getProcesses().getDirectory().resolve(getId() + ".csv"),
        addRows(rowCount, random));
  }

  /** Returns the command line that loads or resumes this load, without its file. */
  public String formatCommand(int rowsPerSecond) {
    return "load %s --load-id %s --rate %d --standby-timeout 1s"
        .formatted(table.name(), getId(), rowsPerSecond);
  }

  /** Records that every row added so far has been acknowledged. */
  public void acknowledgeRows() throws InterruptedException {
    int rowCount = writer.getWrites().size();
    acknowledgeRows(acknowledgedRowCount, rowCount, openEpoch, false);
    acknowledgedRowCount = rowCount;
  }

  /**
   * Records that the rows from {@code fromIndex} to before {@code toIndex} have been acknowledged.
   *
   * @param minEpoch an epoch that had begun before they were sent
   * @param replicated whether the Standby has confirmed them too, so that no failover may lose them
   */
  void acknowledgeRows(int fromIndex, int toIndex, long minEpoch, boolean replicated)
      throws InterruptedException {
    long version = getRowVersion();
    writer
        .getWrites()
        .subList(fromIndex, toIndex)
        .forEach(write -> write.acknowledgeLoaded(version, minEpoch, replicated));
  }

  /** Returns the version of the open load's rows. Only the first call needs the site east. */
  public long getRowVersion() throws InterruptedException {
    if (rowVersion == 0) {
      var request = new AdminRequest.GetLoad(table.id(), getId());
      rowVersion =
          deployment
              .getSession()
              .call(request, AdminRequest.LoadResponse.class)
              .load()
              .rowVersion();
    }
    return rowVersion;
  }

  /** Returns the number of the next chunk that each partition of the Active expects. */
  public List<Long> fetchCursors() throws InterruptedException {
    ProducerId producer = ProducerId.forLoad(table.id(), getId());
    var cursors = new ArrayList<Long>();
    for (int partition = 0; partition < deployment.getTable().partitionCount(); partition++) {
      var request = new CursorRequest(partition, producer, Consistency.STRONG);
      Future<CursorResponse> response =
          deployment
              .getSession()
              .send(
                  Destination.OWNER_LEADER,
                  _ -> request,
                  CursorResponse.class,
                  ProcessDeployment.TIMEOUT);
      cursors.add(PairSession.await(response).sequence());
    }
    return cursors;
  }
}
