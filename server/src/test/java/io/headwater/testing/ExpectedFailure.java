package io.headwater.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Marks an assertion that a known issue or limit in docs/reference violates. */
public final class ExpectedFailure {
  private ExpectedFailure() {}

  /** Passes only if {@code check} throws an AssertionError that contains {@code expectedText}. */
  public static void assertStillFails(int bugNumber, String expectedText, ThrowingCallable check) {
    assertThat(catchThrowable(check))
        .as("expected failure of bug %d; remove it and the manual's entry with the fix", bugNumber)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(expectedText);
  }

  /** Like {@link #assertStillFails} if {@code triggersBug}; otherwise {@code check} must pass. */
  public static void assertStillFailsIf(
      boolean triggersBug, int bugNumber, String expectedText, Runnable check) {
    if (triggersBug) {
      assertStillFails(bugNumber, expectedText, check::run);
    } else {
      check.run();
    }
  }
}
