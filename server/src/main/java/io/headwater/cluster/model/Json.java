package io.headwater.cluster.model;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.EnumNamingStrategies;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import io.headwater.binary.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.TimeZone;

/**
 * The JSON encoding of control messages, metadata and admin responses: snake_case names, no null
 * fields, and RFC 3339 times in UTC. Unknown fields are ignored, so that releases can add some.
 */
public final class Json {
  /** A lost write of 16 MiB in Base64 exceeds Jackson's default. */
  private static final int MAX_STRING_LENGTH = 32 << 20;

  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(MAX_STRING_LENGTH).build())
                  .build())
          .addModule(new JavaTimeModule())
          .annotationIntrospector(new ComponentsOnlyIntrospector())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enumNamingStrategy(EnumNamingStrategies.SnakeCaseStrategy.INSTANCE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .withConfigOverride(
              Instant.class,
              override ->
                  override.setFormat(
                      JsonFormat.Value.forPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX")
                          .withTimeZone(TimeZone.getTimeZone("UTC"))))
          .build();

  /** Keeps a record's other methods, such as {@code Version.getNext}, from becoming properties. */
  private static final class ComponentsOnlyIntrospector extends JacksonAnnotationIntrospector {
    @Override
    public boolean hasIgnoreMarker(AnnotatedMember member) {
      return (member instanceof AnnotatedMethod
              && member.getDeclaringClass().isRecord()
              && Arrays.stream(member.getDeclaringClass().getRecordComponents())
                  .noneMatch(component -> component.getName().equals(member.getName())))
          || super.hasIgnoreMarker(member);
    }
  }

  private Json() {}

  public static byte[] encodeValue(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Decodes {@code json}, or throws {@link MalformedDataException}. */
  public static <T> T decodeValue(byte[] json, Class<T> type) {
    try {
      return MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw new MalformedDataException("invalid " + type.getSimpleName() + ": " + e.getMessage());
    }
  }
}
