package io.batondb.core.partition.snapshot;

import io.batondb.core.port.CopyFailure;
import io.batondb.core.port.RunInfo;
import io.batondb.core.port.RunSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Lets a replica relay a copy while it is still fetching it, so that the loss of that replica costs
 * its group few bytes. A read waits until its bytes have arrived, and never ends once the fetch
 * has.
 */
final class ArrivingRuns implements RunSource {
  private final ReceivedRuns received;
  private final RunListing listing;
  private final Queue<Read> waitingReads = new ArrayDeque<>();
  private boolean released;

  private record Read(List<RunInfo.Slice> slices, Consumer<byte[]> onRead, Runnable onDamaged) {}

  /** A copy from the other cluster that this replica is fetching. */
  record Copy(long id, SnapshotHeader header, ReceivedRuns runs) {}

  ArrivingRuns(ReceivedRuns received) {
    this.received = received;
    listing = received.getListing();
    received.addReader(this);
  }

  /** The fetched runs are those that the whole group needs, so {@code minPosition} is 0. */
  @Override
  public void listRuns(
      long minPosition, Consumer<List<RunInfo>> onListed, Consumer<CopyFailure> onFailure) {
    onListed.accept(listing.getRuns());
  }

  @Override
  public void readRuns(List<RunInfo.Slice> slices, Consumer<byte[]> onRead, Runnable onDamaged) {
    waitingReads.add(new Read(slices, onRead, onDamaged));
    startReads();
  }

  /** Starts the reads whose bytes have arrived. */
  void startReads() {
    while (!waitingReads.isEmpty() && received.hasSlices(waitingReads.element().slices())) {
      Read read = waitingReads.remove();
      received
          .getImport()
          .readRuns(
              read.slices(),
              data -> {
                if (!released) {
                  read.onRead().accept(data);
                }
              },
              read.onDamaged());
    }
  }

  @Override
  public void release() {
    released = true;
    waitingReads.clear();
    received.removeReader(this);
  }
}
