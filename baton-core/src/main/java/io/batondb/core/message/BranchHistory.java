package io.batondb.core.message;

import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest records at which a stream may have left another copy of itself: role records, and
 * records that follow a gap in the stream's time. Comparing two histories finds a fork and its
 * position without either log. See journal/stream-forks.md.
 *
 * @param startPosition the history lists every branch from this position on
 * @param branches in ascending order
 */
public record BranchHistory(long startPosition, List<Branch> branches) {
  /**
   * An open stream has a record every second. A leader that continues after a restart without a
   * report from the Standby has waited this long for one.
   */
  public static final long MIN_GAP_MILLIS = 2000;

  public static final int MAX_BRANCH_COUNT = 128;

  /**
   * The id of a position before the history. It is not 0, so it replaces an earlier id in a cursor.
   */
  private static final long UNKNOWN_BRANCH_ID = -1;

  /**
   * The first record of a branch.
   *
   * @param position the position that the record follows
   * @param previousChecksum the running checksum at {@code position}
   * @param checksum the running checksum after the record
   */
  public record Branch(long position, long previousChecksum, long timeMillis, long checksum) {}

  /** Returns a history that knows nothing of the records up to {@code position}. */
  public static BranchHistory startAt(long position) {
    return new BranchHistory(position, List.of());
  }

  /**
   * Returns a position up to which the two streams are equal, if their histories show that they
   * differ at or before {@code endPosition}, and otherwise null. Both streams must reach {@code
   * endPosition}.
   */
  public @Nullable Long findForkPosition(BranchHistory other, long endPosition) {
    List<Branch> own = listComparable(other, endPosition);
    List<Branch> others = other.listComparable(this, endPosition);
    if (own.equals(others)) {
      return null;
    }
    int index = countEqual(own, others);
    // Without a common branch, the streams may have parted before either history begins.
    return index == 0 ? 0 : Math.min(getPosition(own, index), getPosition(others, index));
  }

  /**
   * Returns a position up to which the two streams are equal, for a fork that {@link
   * #findForkPosition} does not find.
   */
  public long getLastCommonPosition(BranchHistory other, long endPosition) {
    List<Branch> own = listComparable(other, endPosition);
    int count = countEqual(own, other.listComparable(this, endPosition));
    return count == 0 ? 0 : own.get(count - 1).position() + 1;
  }

  /**
   * Returns the time of the last branch that {@code position} belongs to, or 0 if it is unknown.
   */
  public long getBranchTimeMillis(long position) {
    return branches.reversed().stream()
        .filter(branch -> branch.position() < position)
        .mapToLong(Branch::timeMillis)
        .findFirst()
        .orElse(0);
  }

  /**
   * Returns a lower bound of the versions of the client writes after {@code position}, or 0. A
   * branch after {@code nowMillis} gives none, because a time repair may have followed it.
   *
   * @param skewMicros how far the clock of a later leader may be behind
   */
  public long getMinVersionAfter(long position, long nowMillis, long skewMicros) {
    long minVersion = getBranchTimeMillis(position + 1) * 1000 - skewMicros;
    return minVersion > nowMillis * 1000 ? 0 : Math.max(0, minVersion);
  }

  /**
   * Returns a non-zero id of the branch of {@code position}. Two streams that have parted before
   * that position have different ids.
   */
  public long getBranchId(long position) {
    for (Branch branch : branches.reversed()) {
      if (branch.position() < position) {
        return Math.max(
            1, ((branch.timeMillis() << Integer.SIZE) ^ branch.checksum()) & Long.MAX_VALUE);
      }
    }
    return UNKNOWN_BRANCH_ID;
  }

  /** Returns whether {@code position} is known to be outside the branch with {@code branchId}. */
  public boolean isOnOtherBranch(long position, long branchId) {
    long ownId = getBranchId(position);
    return branchId > 0 && ownId > 0 && ownId != branchId;
  }

  /** Returns the running checksum at {@code position} if a branch begins there, else null. */
  public @Nullable Long findChecksum(long position) {
    return branches.stream()
        .filter(branch -> branch.position() == position)
        .map(Branch::previousChecksum)
        .findFirst()
        .orElse(null);
  }

  private List<Branch> listComparable(BranchHistory other, long endPosition) {
    return branches.stream()
        .filter(
            branch -> branch.position() >= other.startPosition && branch.position() < endPosition)
        .toList();
  }

  private static int countEqual(List<Branch> first, List<Branch> second) {
    int count = 0;
    while (count < Math.min(first.size(), second.size())
        && first.get(count).equals(second.get(count))) {
      count++;
    }
    return count;
  }

  private static long getPosition(List<Branch> branches, int index) {
    return index < branches.size() ? branches.get(index).position() : Long.MAX_VALUE;
  }

  public void writeTo(ByteBuf output) {
    WireFields.writeList(
        branches,
        output.writeLong(startPosition),
        (branch, buffer) ->
            buffer
                .writeLong(branch.position())
                .writeLong(branch.previousChecksum())
                .writeLong(branch.timeMillis())
                .writeLong(branch.checksum()));
  }

  public static BranchHistory readFrom(ByteBuf input) {
    return new BranchHistory(
        input.readLong(),
        WireFields.readList(
            input,
            buffer ->
                new Branch(
                    buffer.readLong(), buffer.readLong(), buffer.readLong(), buffer.readLong())));
  }

  /** Returns the history that ends with {@code branch}. */
  public BranchHistory withBranch(Branch branch) {
    var extended = new ArrayList<>(branches);
    extended.add(branch);
    long nextStartPosition =
        extended.size() > MAX_BRANCH_COUNT ? extended.removeFirst().position() + 1 : startPosition;
    return new BranchHistory(nextStartPosition, List.copyOf(extended));
  }
}
