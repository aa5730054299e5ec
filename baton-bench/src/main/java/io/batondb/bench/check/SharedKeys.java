package io.batondb.bench.check;

import io.batondb.client.KeyRange;
import io.batondb.protocol.Receipt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A few keys in the hot parcels that all clients of one thread overwrite and delete concurrently.
 * Receipts give the order of a key's writes. A read may return the last write that was acknowledged
 * before it began, or any that is not known to be older.
 */
public final class SharedKeys implements Series {
  static final int KEY_COUNT = 32;
  private static final int WRITES_PER_DELETE = 5;
  private static final Comparator<Receipt> WRITE_ORDER =
      Comparator.comparingLong(Receipt::version).thenComparingLong(Receipt::position);
  private static final Receipt BEFORE_FIRST_WRITE = new Receipt(0, 0, 0, 0);

  private final int id;
  private final ScanRows rows;
  private final Findings findings;
  private final List<Key> keys;
  private long acknowledgedCount;

  public SharedKeys(int id, ScanRows rows, Findings findings, int hotParcelCount) {
    this.id = id;
    this.rows = rows;
    this.findings = findings;
    keys =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index ->
                new Key(
                    ScanRows.getHotParcelNumber(index % hotParcelCount),
                    ScanRows.createRowId(id, index)))
            .toList();
  }

  @Override
  public int getId() {
    return id;
  }

  @Override
  public Write beginWrite(RandomGenerator random) {
    return new KeyWrite(
        keys.get(random.nextInt(KEY_COUNT)), random.nextInt(WRITES_PER_DELETE) == 0);
  }

  @Override
  public Read beginRead(RandomGenerator random) {
    return new KeyRead(keys.get(random.nextInt(KEY_COUNT)));
  }

  @Override
  public void recordStoredRow(int index, @Nullable Object[] values, int readMillis) {
    if (index < KEY_COUNT) {
      keys.get(index).storedRows.add(values);
    } else {
      findings.addFinding(
          Findings.Kind.WRONG_READ,
          () -> "the final scan returned an unknown key: " + Arrays.toString(values));
    }
  }

  @Override
  public long checkWrites() {
    for (Key key : keys) {
      if (!key.isPossibleResponse(key.storedRows, key.latest)) {
        findings.addUnlessLost(
            Findings.Kind.LOST_WRITE,
            List.of(key.latest),
            () -> "the final scan " + key.describeMismatch(key.storedRows, key.latest));
      }
    }
    return acknowledgedCount;
  }

  private static boolean isOlder(Receipt receipt, Receipt other) {
    return WRITE_ORDER.compare(receipt, other) < 0;
  }

  private final class Key {
    private final long parcelNumber;
    private final long rowId;

    /** The writes that a read in progress, or a later one, may return. */
    private final List<KeyWrite> candidates = new ArrayList<>();

    private final Deque<KeyRead> reads = new ArrayDeque<>();
    private final List<@Nullable Object[]> storedRows =
        Collections.synchronizedList(new ArrayList<>());
    private Receipt latest = BEFORE_FIRST_WRITE;
    private long writeCount;

    Key(long parcelNumber, long rowId) {
      this.parcelNumber = parcelNumber;
      this.rowId = rowId;
    }

    boolean isPossibleResponse(List<@Nullable Object[]> answer, Receipt oldestAllowed) {
      return (answer.isEmpty() && oldestAllowed.equals(BEFORE_FIRST_WRITE))
          || candidates.stream()
              .anyMatch(
                  write -> !write.isOlderThan(oldestAllowed) && write.matchesResponse(answer));
    }

    void removeSupersededWrites() {
      Receipt oldestAllowed = reads.isEmpty() ? latest : reads.getFirst().oldestAllowed;
      candidates.removeIf(write -> write.isOlderThan(oldestAllowed));
    }

    String describeMismatch(List<@Nullable Object[]> answer, Receipt oldestAllowed) {
      return "of the shared key %s returned %s, which is not the write with receipt=%s or a later one"
          .formatted(
              rows.createRow(parcelNumber, rowId, 0).describeKey(),
              Arrays.deepToString(answer.toArray()),
              oldestAllowed);
    }
  }

  private final class KeyWrite implements Write {
    private final Key key;
    private final boolean delete;
    private final ScanRows.Row row;
    private final Receipt predecessor;
    private final int sentMillis = rows.expiry().getNowMillis();
    private @Nullable Receipt receipt;

    KeyWrite(Key key, boolean delete) {
      this.key = key;
      this.delete = delete;
      row = rows.createRow(key.parcelNumber, key.rowId, ++key.writeCount);
      predecessor = key.latest;
      key.candidates.add(this);
    }

    @Override
    public ScanRows.Row getRow() {
      return row;
    }

    @Override
    public boolean isDelete() {
      return delete;
    }

    @Override
    public void markAcknowledged(@Nullable Receipt newReceipt) {
      receipt = Objects.requireNonNull(newReceipt, "a write of a shared key needs a receipt");
      acknowledgedCount++;
      if (!isOlder(predecessor, newReceipt)) {
        findings.addUnlessLost(
            Findings.Kind.LOST_WRITE,
            List.of(predecessor),
            () ->
                "the write of %s has receipt=%s, but began after receipt=%s"
                    .formatted(row.describeKey(), newReceipt, predecessor));
      }
      if (isOlder(key.latest, newReceipt)) {
        key.latest = newReceipt;
      }
      key.removeSupersededWrites();
    }

    @Override
    public void markRefused() {
      key.candidates.remove(this);
    }

    boolean isOlderThan(Receipt other) {
      return receipt != null && isOlder(receipt, other);
    }

    boolean matchesResponse(List<@Nullable Object[]> answer) {
      return answer.isEmpty()
          ? delete || rows.expiry().isPossiblyExpired(sentMillis)
          : !delete && answer.size() == 1 && row.matchesValues(answer.getFirst());
    }
  }

  private final class KeyRead implements Read {
    private final Key key;
    private final Receipt oldestAllowed;

    KeyRead(Key key) {
      this.key = key;
      oldestAllowed = key.latest;
      key.reads.add(this);
    }

    @Override
    public KeyRange getRange() {
      return KeyRange.of(rows.formatParcelId(key.parcelNumber))
          .withFrom(ScanRows.formatRowId(key.rowId))
          .withTo(ScanRows.formatRowId(key.rowId + 1));
    }

    @Override
    public void checkResponse(List<@Nullable Object[]> answer) {
      if (!key.isPossibleResponse(answer, oldestAllowed)) {
        findings.addUnlessLost(
            Findings.Kind.WRONG_READ,
            List.of(oldestAllowed),
            () -> "a query " + key.describeMismatch(answer, oldestAllowed));
      }
      key.reads.remove(this);
    }

    @Override
    public void markFailed() {
      key.reads.remove(this);
    }
  }
}
