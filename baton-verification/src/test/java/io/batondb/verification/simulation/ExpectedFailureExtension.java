package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
    requireFailure(test, method.getExecutable().getAnnotation(ExpectedFailure.class).value());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
    interceptTestMethod(test, method, context);
  }

  static void requireFailure(Invocation<Void> test, String expectedMessage) {
    assertThat(expectedMessage).as("the value of @ExpectedFailure").isNotBlank();
    assertThatThrownBy(test::proceed, "a test with @ExpectedFailure; remove it if the bug is fixed")
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(expectedMessage);
  }
}
