package io.batondb.format;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Recognizes files that are not rows as text, so that an error can name their format. */
public final class ForeignFormats {
  /** The number of leading bytes that {@link #findProblem} needs. */
  static final int PREFIX_BYTES = 32;

  public static final String SPREADSHEET_PROBLEM =
      "a spreadsheet; save the sheet as CSV in UTF-8, and load that";

  private static final String COPY_ADVICE =
      "; export the table with \\copy TABLE TO FILE WITH (FORMAT csv, HEADER)";
  private static final String DECOMPRESS_ADVICE = "; decompress it first";

  /** The keys are bytes, as ISO 8859-1. */
  private static final Map<String, String> PROBLEMS_BY_PREFIX =
      Map.ofEntries(
          Map.entry(
              "PK\3\4", "a zip archive or a spreadsheet; extract it, or save the sheet as CSV"),
          Map.entry("\320\317\21\340", SPREADSHEET_PROBLEM),
          Map.entry("PGCOPY\n\377", "in the binary format of PostgreSQL's COPY" + COPY_ADVICE),
          Map.entry("PGDMP\1", "an archive of pg_dump" + COPY_ADVICE),
          Map.entry("--\n-- PostgreSQL database", "an SQL script of pg_dump" + COPY_ADVICE),
          Map.entry("--\r\n-- PostgreSQL database", "an SQL script of pg_dump" + COPY_ADVICE),
          Map.entry("PAR1\25", "a Parquet file; convert it to CSV or JSON Lines"),
          Map.entry("Obj\1", "an Avro file; convert it to CSV or JSON Lines"),
          Map.entry("SQLite format 3\0", "an SQLite database; export the table as CSV"),
          Map.entry("7z\274\257", "a 7z archive" + DECOMPRESS_ADVICE),
          Map.entry("Rar!\32\7", "a RAR archive" + DECOMPRESS_ADVICE),
          Map.entry("\37\213", "compressed with gzip" + DECOMPRESS_ADVICE),
          Map.entry("BZh91AY&SY", "compressed with bzip2" + DECOMPRESS_ADVICE),
          Map.entry("\3757zXZ\0", "compressed with xz" + DECOMPRESS_ADVICE),
          Map.entry("(\265/\375", "compressed with zstd" + DECOMPRESS_ADVICE),
          Map.entry("\4\"M\30", "compressed with lz4" + DECOMPRESS_ADVICE));

  private ForeignFormats() {}

  /** Returns what a file that starts with {@code prefix} is, and what to do, or null. */
  static @Nullable String findProblem(String prefix) {
    return PROBLEMS_BY_PREFIX.entrySet().stream()
        .filter(entry -> prefix.startsWith(entry.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }
}
