package io.headwater.bench.recording;

/** What the source's {@code status} said about one sink, at some time within {@code request}. */
public record StatusSample(
    Interval request,
    String sink,
    String state,
    double lagSeconds,
    long pendingWrites,
    long queueOverflowCount) {
  /** Returns the earliest time that the reported lag can mean: writes before it are in the sink. */
  public double computeCompleteThroughSeconds() {
    return request.startSeconds() - lagSeconds;
  }
}
