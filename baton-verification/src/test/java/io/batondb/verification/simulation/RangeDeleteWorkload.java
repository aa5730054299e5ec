package io.batondb.verification.simulation;

import io.batondb.client.ClientCore;
import io.batondb.client.Futures;
import io.batondb.client.KeyRange;
import io.batondb.client.Page;
import io.batondb.client.ReadOptions;
import io.batondb.producer.PathChoice;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.history.Writer;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Pipelined puts, range deletes and reads of a table of its own, in a history of its own. */
final class RangeDeleteWorkload {
  static final String TABLE = "ranges";
  private static final int PARCEL_COUNT = 6;
  private static final int HOP_COUNT = 6;
  private static final int MAX_PENDING_COUNT = 48;

  private final EventQueue events;
  private final History history;
  private final ClientCore client;
  private final Writer writer;
  private int pendingCount;

  RangeDeleteWorkload(Simulation simulation, History history, PathChoice pathChoice) {
    this.history = history;
    events = simulation.getDeployment().getEvents();
    Machine machine = simulation.getDeployment().addClientMachine("ranges", Deployment.EAST);
    client =
        new ClientCore(
            simulation.getPair().startClientRouter(machine.startProcess(), pathChoice),
            Scenario.LONG_TIMEOUT);
    writer = history.createWriter(machine.getName(), WritePath.CLIENT);
  }

  boolean isIdle() {
    return pendingCount == 0;
  }

  /** Starts a few requests for one parcel, so that they would share a batch. */
  void startRequests() {
    String parcel = "p" + events.getRandom().nextInt(PARCEL_COUNT);
    for (int count = events.getRandom().nextInt(1, 6);
        count > 0 && pendingCount < MAX_PENDING_COUNT;
        count--) {
      switch (events.getRandom().nextInt(6)) {
        case 0 -> deleteRange(parcel);
        case 1, 2 -> readParcel(parcel);
        default -> {
          var key = new RowKey(parcel, events.getRandom().nextInt(HOP_COUNT));
          Write write = writer.beginPut(key.getName());
          recordOutcome(List.of(write), client.put(TABLE, key.toRow(write)));
        }
      }
    }
  }

  private static List<String> listKeys(String parcel, int fromHop, int toHop) {
    return IntStream.range(fromHop, toHop)
        .mapToObj(hop -> new RowKey(parcel, hop).getName())
        .toList();
  }

  private void deleteRange(String parcel) {
    int fromHop = events.getRandom().nextInt(HOP_COUNT);
    int toHop = events.getRandom().nextInt(fromHop, HOP_COUNT) + 1;
    var range =
        new KeyRange(
            parcel,
            fromHop == 0 ? List.of() : List.of(fromHop),
            toHop == HOP_COUNT ? List.of() : List.of(toHop),
            false);
    // The same rows, by the other kind of bound. The successor of -1 is a shorter key.
    if (events.drawChance(0.3)) {
      range = range.withAfter(fromHop - 1);
    }
    if (events.drawChance(0.3)) {
      range = range.withThrough(toHop - 1);
    }
    recordOutcome(
        writer.beginRangeDelete(listKeys(parcel, fromHop, toHop)),
        client.deleteRange(TABLE, range));
  }

  private void recordOutcome(List<Write> writes, CompletableFuture<Receipt> result) {
    pendingCount++;
    var _ =
        result.whenComplete((receipt, failure) -> {
          pendingCount--;
          if (failure == null) {
            writes.forEach(write -> write.acknowledge(receipt, null));
          } else if (((BatonException) Futures.unwrapFailure(failure)).getCode()
              != ErrorCode.OUTCOME_UNKNOWN) {
            writes.forEach(Write::refuse);
          }
        });
  }

  private void readParcel(String parcel) {
    long invokedAt = history.getTime();
    pendingCount++;
    var _ =
        client
            .query(TABLE, KeyRange.of(parcel), ReadOptions.STRONG)
            .whenComplete((page, failure) -> {
              pendingCount--;
              if (failure == null) {
                Map<String, String> values = collectValues(page);
                listKeys(parcel, 0, HOP_COUNT)
                    .forEach(key ->
                        history.recordRead(
                            invokedAt, key, values.get(key), ReadOptions.STRONG.consistency()));
              }
            });
  }

  CompletableFuture<Map<String, String>> scanValues() {
    return client.scan(TABLE, ReadOptions.STRONG).thenApply(RangeDeleteWorkload::collectValues);
  }

  private static Map<String, String> collectValues(Page page) {
    return page.rows().stream()
        .map(RowKey::toEntry)
        .collect(Collectors.toMap(RowKey.Entry::key, RowKey.Entry::value));
  }
}
