package io.batondb.verification.simulation;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of an open bug, which docs/known-issues.md lists. The test runs, and counts as
 * passed only if the named assertion fails. It fails if it ends in any other way, so a fix must
 * remove the mark.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("expected-failure")
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** A part of the message of the {@link AssertionError} that the bug causes. */
  String value();
}
