package io.batondb.server.config;

import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Names;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The validation that the configuration records share. Each method throws a {@link BatonException}
 * that names {@code key}. A value is null if the file lacks the key.
 */
final class ConfigChecks {
  private ConfigChecks() {}

  static <T> T requirePresent(String key, @Nullable T value) {
    if (value == null) {
      throw BatonException.invalid("%s is missing", key);
    }
    return value;
  }

  static void requireName(String key, String kind, @Nullable String name) {
    Names.validate(kind, requirePresent(key, name));
  }

  static void requireAddress(String key, @Nullable String address) {
    Address.parse(key, requirePresent(key, address));
  }

  static void requireRange(String key, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw BatonException.invalid("%s=%d must be from %d to %d", key, value, minimum, maximum);
    }
  }

  static void requireDistinct(String key, Stream<?> values) {
    var seen = new HashSet<Object>();
    values.forEach(value -> {
      if (!seen.add(value)) {
        throw BatonException.invalid("%s=%s appears twice", key, value);
      }
    });
  }

  static <T> List<T> copyNonEmpty(String key, @Nullable List<T> values) {
    if (values == null || values.isEmpty()) {
      throw BatonException.invalid("%s is missing or empty", key);
    }
    values.forEach(value -> requirePresent("an element of " + key, value));
    return List.copyOf(values);
  }

  static Map<String, String> copyAddressMap(@Nullable Map<String, String> addressMap) {
    var copy = new TreeMap<String, String>(addressMap == null ? Map.of() : addressMap);
    copy.forEach((from, to) -> {
      requireAddress("addressMap key", from);
      requireAddress("addressMap[" + from + "]", to);
    });
    return Collections.unmodifiableMap(copy);
  }
}
