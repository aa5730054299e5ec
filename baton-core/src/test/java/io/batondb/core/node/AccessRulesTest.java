package io.batondb.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Message;
import io.batondb.protocol.Permission;
import io.batondb.protocol.message.AdminRequest;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class AccessRulesTest {
  @Test
  void everyAdminRequestHasARuleOtherThanTheDefault() throws ReflectiveOperationException {
    for (Class<?> type : listRecordTypes(AdminRequest.class).toList()) {
      assertThat(AccessRules.getRequiredPermission(createRequest(type)))
          .as("AccessRules for %s", type.getSimpleName())
          .isNotEqualTo(Permission.SERVER);
    }
  }

  @Test
  void unknownMessageNeedsServer() {
    record Unknown() implements Message {}
    assertThat(AccessRules.getRequiredPermission(new Unknown())).isEqualTo(Permission.SERVER);
  }

  private static Stream<Class<?>> listRecordTypes(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(AccessRulesTest::listRecordTypes)
        : Stream.of(type);
  }

  /** Returns a record whose components are all null or zero. */
  private static Message createRequest(Class<?> type) throws ReflectiveOperationException {
    Class<?>[] componentTypes =
        Stream.of(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    Object[] values =
        Stream.of(componentTypes)
            .map(component -> Array.get(Array.newInstance(component, 1), 0))
            .toArray();
    return (Message) type.getConstructor(componentTypes).newInstance(values);
  }
}
