package io.batondb.raft;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** A Raft group on a simulated clock and network. Everything follows from the seed. */
final class SimulatedGroup {
  static final int MEMBER_COUNT = 7;

  /** Small limits split the log into many appends. */
  static final RaftSettings SETTINGS =
      new RaftSettings(
          Duration.ofMillis(100), Duration.ofMillis(500), Duration.ofMillis(900), 24, 200);

  private record Event(long timeMillis, long order, Runnable action) {}

  /** A direction between two members. */
  record Link(long fromMemberId, long toMemberId) {}

  /**
   * Each percentage applies per message. A delayed message takes up to 3 s, and any other up to
   * {@code maxLatencyMillis}.
   */
  record Conditions(
      int lossPercent,
      int duplicatePercent,
      int delayPercent,
      int maxLatencyMillis,
      int maxDiskMillis) {
    static final Conditions HEALTHY = new Conditions(0, 0, 0, 1, 2);
  }

  final RandomGenerator random;
  final InvariantChecker checker = new InvariantChecker(this);
  final List<SimulatedMember> members = new ArrayList<>();
  final Set<Link> blockedLinks = new HashSet<>();
  Conditions conditions = Conditions.HEALTHY;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::order));
  private long nowMillis;
  private long eventCount;

  /** Members 1 to {@code initialVoterCount} are the voters, and the others wait to be added. */
  SimulatedGroup(long seed, int initialVoterCount) {
    random = new SplittableRandom(seed);
    var initialVoters =
        new Membership(LongStream.rangeClosed(1, initialVoterCount).boxed().toList(), List.of());
    for (long id = 1; id <= MEMBER_COUNT; id++) {
      members.add(
          new SimulatedMember(
              this, id, initialVoters.contains(id) ? initialVoters : Membership.EMPTY));
    }
  }

  SimulatedMember getMember(long memberId) {
    return members.get((int) memberId - 1);
  }

  /** Returns the running members that consider themselves leaders. */
  List<SimulatedMember> getLeaders() {
    return members.stream()
        .filter(member -> member.isRunning() && member.getRaft().isLeader())
        .toList();
  }

  long getNowMillis() {
    return nowMillis;
  }

  void schedule(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, eventCount++, action));
  }

  void runFor(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    while (!events.isEmpty() && events.element().timeMillis() <= endMillis) {
      Event event = events.remove();
      nowMillis = event.timeMillis();
      event.action().run();
    }
    nowMillis = endMillis;
  }

  /** Returns the simulated time that it took for {@code condition} to hold. */
  long runUntil(String description, long timeoutMillis, BooleanSupplier condition) {
    long startMillis = nowMillis;
    while (!condition.getAsBoolean()) {
      if (nowMillis - startMillis >= timeoutMillis) {
        throw new AssertionError(
            "timeoutMillis=%d expired before %s: %s"
                .formatted(timeoutMillis, description, members));
      }
      runFor(1);
    }
    return nowMillis - startMillis;
  }

  void sendMessage(long fromMemberId, long toMemberId, RaftMessage message) {
    if (blockedLinks.contains(new Link(fromMemberId, toMemberId))
        || drawChance(conditions.lossPercent())) {
      return;
    }
    var encoded = new byte[message.getEncodedSize()];
    message.writeTo(ByteBuffer.wrap(encoded));
    SimulatedMember receiver = getMember(toMemberId);
    do {
      int latencyMillis =
          random.nextInt(
              1 + (drawChance(conditions.delayPercent()) ? 3000 : conditions.maxLatencyMillis()));
      schedule(
          latencyMillis,
          () ->
              receiver.execute(() ->
                  receiver
                      .getRaft()
                      .receive(fromMemberId, RaftMessage.readFrom(ByteBuffer.wrap(encoded)))));
    } while (drawChance(conditions.duplicatePercent()));
  }

  boolean drawChance(int percent) {
    return random.nextInt(100) < percent;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
