package io.viewq.protocol.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/**
 * Marks a test that asserts the wrong outcome of an open bug, or of a broken assumption. It passes
 * like any other, so it fails both when its set-up breaks and when the bug is fixed.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-issue")
@ExtendWith(KnownIssue.Advice.class)
public @interface KnownIssue {
  /** Why the outcome is wrong today. */
  String value();

  /** Tells whoever has fixed the bug what the failure asks of them. */
  final class Advice implements TestExecutionExceptionHandler {
    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable thrown)
        throws Throwable {
      if (!(thrown instanceof AssertionError)) {
        throw thrown;
      }
      String cause = context.getRequiredTestMethod().getAnnotation(KnownIssue.class).value();
      throw new AssertionError(
          """
          This test asserts a wrong outcome (%s). If you have fixed that, turn the test round, and \
          drop @KnownIssue and its entry in docs/. If not, its set-up is broken.
          %s"""
              .formatted(cause, thrown.getMessage()),
          thrown);
    }
  }
}
