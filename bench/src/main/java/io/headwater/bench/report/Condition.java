package io.headwater.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * One validity condition of a run.
 *
 * @param correctness whether a failure is a fault of the store on any machine, however slow
 */
public record Condition(String name, Verdict verdict, String detail, boolean correctness) {
  /** The result of checking a condition. */
  public enum Verdict {
    @JsonProperty("pass")
    PASS,
    @JsonProperty("fail")
    FAIL,
    /** The run could not observe the quantity, such as the memory of another machine. */
    @JsonProperty("not_measured")
    NOT_MEASURED
  }
}
