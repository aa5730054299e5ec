package io.batondb.producer;

import io.batondb.protocol.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The receivers of one connection's unanswered requests, by their consecutive ids. The latest ids
 * index a ring, which costs no allocation. See journal/generator-cost.md.
 */
final class OpenRequests {
  private static final int MIN_CAPACITY = 8;

  /** Those that have outlasted the ring, so that one slow request cannot make it grow. */
  private final SortedMap<Long, Consumer<Message>> olderReceivers = new TreeMap<>();

  private @Nullable Consumer<Message>[] ring = createRing(MIN_CAPACITY);
  private long lastId;

  /** The ring has no id below this one. */
  private long firstRingId = 1;

  private int count;

  @SuppressWarnings("unchecked")
  private static @Nullable Consumer<Message>[] createRing(int capacity) {
    return (Consumer<Message>[]) new Consumer<?>[capacity];
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** Returns the id of the request. */
  long addRequest(Consumer<Message> receiver) {
    if (lastId - firstRingId + 1 == ring.length) {
      freeOldestSlot();
    }
    ring[getIndex(++lastId)] = receiver;
    count++;
    return lastId;
  }

  private int getIndex(long id) {
    return (int) id & (ring.length - 1);
  }

  private void freeOldestSlot() {
    Consumer<Message> oldest = ring[getIndex(firstRingId)];
    if (oldest != null && count - olderReceivers.size() > ring.length / 4) {
      @Nullable Consumer<Message>[] previous = ring;
      ring = createRing(2 * previous.length);
      for (long id = firstRingId; id <= lastId; id++) {
        ring[getIndex(id)] = previous[(int) id & (previous.length - 1)];
      }
      return;
    }
    if (oldest != null) {
      olderReceivers.put(firstRingId, oldest);
    }
    firstRingId++;
  }

  /** Returns null if no request with {@code id} is open. */
  @Nullable Consumer<Message> removeRequest(long id) {
    Consumer<Message> receiver = null;
    if (id < firstRingId) {
      receiver = olderReceivers.remove(id);
    } else if (id <= lastId) {
      receiver = ring[getIndex(id)];
      ring[getIndex(id)] = null;
    }
    count -= receiver == null ? 0 : 1;
    return receiver;
  }

  /** Returns the receivers in the order of their requests. */
  List<Consumer<Message>> removeAllRequests() {
    var receivers = new ArrayList<>(olderReceivers.values());
    for (; firstRingId <= lastId; firstRingId++) {
      Consumer<Message> receiver = ring[getIndex(firstRingId)];
      if (receiver != null) {
        receivers.add(receiver);
      }
    }
    olderReceivers.clear();
    ring = createRing(MIN_CAPACITY);
    count = 0;
    return receivers;
  }
}
