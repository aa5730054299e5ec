package io.batondb.protocol.wire;

import io.batondb.protocol.BatonException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Enforces the nullness annotations of records that were decoded by reflection. */
final class NullChecker {
  private record Component(Method accessor, boolean nullable) {}

  private static final ClassValue<List<Component>> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> type) {
          var components = new ArrayList<Component>();
          for (var component : type.getRecordComponents()) {
            Method accessor = component.getAccessor();
            accessor.setAccessible(true);
            boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
            components.add(new Component(accessor, nullable));
          }
          return components;
        }
      };

  private NullChecker() {}

  /**
   * Checks {@code value} and everything in it. Collections and maps may hold no null.
   *
   * @throws BatonException naming the first component that is null without {@link Nullable}
   */
  static void requireNoNulls(String name, @Nullable Object value) {
    if (value == null) {
      throw BatonException.invalid("%s is missing, is null or contains null", name);
    } else if (value instanceof Collection<?> elements) {
      elements.forEach(element -> requireNoNulls(name, element));
    } else if (value instanceof Map<?, ?> entries) {
      requireNoNulls(name, entries.values());
    } else if (value instanceof Record) {
      for (Component component : COMPONENTS.get(value.getClass())) {
        Object child = getComponent(component, value);
        if (child != null || !component.nullable()) {
          requireNoNulls(component.accessor().getName(), child);
        }
      }
    }
  }

  private static @Nullable Object getComponent(Component component, Object owner) {
    try {
      return component.accessor().invoke(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot call accessor=" + component.accessor(), e);
    }
  }
}
