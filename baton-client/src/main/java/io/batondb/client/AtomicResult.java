package io.batondb.client;

import io.batondb.protocol.Receipt;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of several writes that are saved together or not at all.
 *
 * @param applied whether every condition held
 * @param receipt that of the first row, or of the decision if a condition has failed
 * @param currentRows unless the writes are applied, the existing rows of those with a condition, in
 *     the order of the writes. After a retry, or above 120 KiB together, they may be later rows.
 */
public record AtomicResult(
    boolean applied, Receipt receipt, List<Map<String, @Nullable Object>> currentRows) {}
