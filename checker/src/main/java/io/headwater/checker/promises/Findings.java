package io.headwater.checker.promises;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the results of one checker. */
@SuppressWarnings("AnnotateFormatMethod") // the annotation is not on the class path
final class Findings {
  private static final int MAX_REPORTED_VIOLATIONS = 10;

  private final List<String> violations = new ArrayList<>();
  private long checkedCount;
  private long violationCount;

  /**
   * Counts one check, and a violation with the formatted message unless {@code condition} holds.
   */
  void checkCondition(boolean condition, String format, @Nullable Object... arguments) {
    checkedCount++;
    if (!condition && violationCount++ < MAX_REPORTED_VIOLATIONS) {
      violations.add(format.formatted(arguments));
    }
  }

  CheckReport.CheckerResult createResult(String name) {
    return new CheckReport.CheckerResult(name, checkedCount, violationCount, violations);
  }
}
