package io.headwater.bench.recording;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;

/** Counts errors and keeps the first few distinct messages. */
public final class ErrorLog {
  private static final int MAX_EXAMPLES = 10;

  private final List<String> examples;
  private long count;

  public ErrorLog() {
    this(0, List.of());
  }

  @JsonCreator
  ErrorLog(@JsonProperty("count") long count, @JsonProperty("examples") List<String> examples) {
    this.count = count;
    this.examples = new ArrayList<>(examples);
  }

  public void recordError(String message) {
    count++;
    addExample(message);
  }

  public long getCount() {
    return count;
  }

  public List<String> getExamples() {
    return List.copyOf(examples);
  }

  void mergeFrom(ErrorLog other) {
    count += other.count;
    other.examples.forEach(this::addExample);
  }

  private void addExample(String message) {
    if (examples.size() < MAX_EXAMPLES && !examples.contains(message)) {
      examples.add(message);
    }
  }
}
