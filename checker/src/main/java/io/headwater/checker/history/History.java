package io.headwater.checker.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;

/**
 * The events of one run. Its file is gzip-compressed JSON, one {@link Event} per line in the order
 * of completion, starting with the header.
 */
public record History(Event.Header header, List<Event> events) {
  public static final int FORMAT_VERSION = 2;
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .build();

  /** Loads the history in {@code file}. */
  public static History readFile(Path file) throws IOException {
    List<Event> events = new ArrayList<>();
    try (InputStream compressed = Files.newInputStream(file)) {
      try (InputStream input = new GZIPInputStream(compressed, 1 << 16);
          MappingIterator<Event> lines = MAPPER.readerFor(Event.class).readValues(input)) {
        while (lines.hasNextValue()) {
          events.add(lines.nextValue());
        }
      } catch (IOException e) {
        throw new IOException(
            "event %d of the history %s is unreadable: %s"
                .formatted(events.size() + 1, file, e.getMessage()),
            e);
      }
    }
    if (events.isEmpty()
        || !(events.getFirst() instanceof Event.Header header)
        || header.formatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "%s must start with a header of format_version %d".formatted(file, FORMAT_VERSION));
    }
    return new History(header, events);
  }

  public <T extends Event> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
