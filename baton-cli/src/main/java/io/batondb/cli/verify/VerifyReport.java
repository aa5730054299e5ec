package io.batondb.cli.verify;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The result of a comparison.
 *
 * @param consistent whether every replica was compared and none differs
 * @param rowCount the rows and tombstones that were compared, each counted once
 * @param differences the first of {@code differenceCount}
 * @param errors why a server or partition was not compared
 */
public record VerifyReport(
    boolean consistent,
    int partitionCount,
    long rowCount,
    long differenceCount,
    List<Difference> differences,
    List<String> errors) {
  /**
   * A key on which the replicas disagree.
   *
   * @param position the stream position at which they were compared
   * @param replicas what each server holds, by its name
   */
  public record Difference(
      String table,
      Map<String, @Nullable Object> key,
      int partition,
      long position,
      SortedMap<String, String> replicas) {}
}
