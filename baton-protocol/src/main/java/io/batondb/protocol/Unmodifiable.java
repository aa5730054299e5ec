package io.batondb.protocol;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Copies for the records that the client shares with applications. Nulls pass, because a decoded
 * record is validated after its construction, with a message that names the field.
 */
public final class Unmodifiable {
  private Unmodifiable() {}

  public static <T> List<T> copyList(List<T> list) {
    return list == null ? list : list.stream().toList();
  }

  public static <K, V> SortedMap<K, V> copyMap(SortedMap<K, V> map) {
    return map == null ? map : Collections.unmodifiableSortedMap(new TreeMap<>(map));
  }
}
