package io.batondb.peers;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/** One row of about 200 bytes. Every column is a function of the parcel and scan indexes. */
record ScanRow(
    String parcelId,
    Instant scannedAt,
    String facility,
    String status,
    String device,
    double latitude,
    double longitude,
    String detail) {
  static final int SCANS_PER_PARCEL = 8;
  private static final int DETAIL_LENGTH = 120;
  private static final long BASE_MILLIS = 1_800_000_000_000L;
  private static final String[] STATUSES = {
    "PICKED_UP", "IN_TRANSIT", "ARRIVED_AT_HUB", "DEPARTED_HUB", "OUT_FOR_DELIVERY", "DELIVERED"
  };
  private static final String[] WORDS =
      ("conveyor sorter chute trailer dock pallet cage route weight label damaged rescanned "
              + "customs signature driver inbound")
          .split(" ");

  static ScanRow createRow(long parcelIndex, long scanIndex) {
    var random = new SplittableRandom(parcelIndex * 1_000_000_007L + scanIndex);
    var detail = new StringBuilder(2 * DETAIL_LENGTH);
    while (detail.length() < DETAIL_LENGTH) {
      detail.append(WORDS[random.nextInt(WORDS.length)]);
      detail.append('=').append(random.nextInt(100_000)).append(' ');
    }
    return new ScanRow(
        formatParcelId(parcelIndex),
        Instant.ofEpochMilli(BASE_MILLIS + scanIndex),
        "FACILITY-" + (1000 + random.nextInt(800)),
        STATUSES[random.nextInt(STATUSES.length)],
        "SCANNER-" + (100_000 + random.nextInt(50_000)),
        random.nextDouble(25, 60),
        random.nextDouble(-120, 20),
        detail.substring(0, DETAIL_LENGTH));
  }

  /** Returns all scans of {@code parcelCount} consecutive parcels. */
  static List<ScanRow> createParcels(long firstParcelIndex, int parcelCount) {
    List<ScanRow> rows = new ArrayList<>(parcelCount * SCANS_PER_PARCEL);
    for (int index = 0; index < parcelCount * SCANS_PER_PARCEL; index++) {
      rows.add(createRow(firstParcelIndex + index / SCANS_PER_PARCEL, index % SCANS_PER_PARCEL));
    }
    return rows;
  }

  /** Returns an 18-character id whose sort order is unrelated to {@code parcelIndex}. */
  private static String formatParcelId(long parcelIndex) {
    return "HM" + HexFormat.of().toHexDigits(new SplittableRandom(parcelIndex).nextLong());
  }
}
