package io.headwater.node;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Measures what objects keep on the heap, independently of the server's own accounting. */
final class ReachableBytes {
  private final ClassValue<List<Field>> followedFields;

  /**
   * Follows arrays, collections, and the fields of classes whose name has a prefix {@code
   * classPattern}.
   */
  ReachableBytes(String classPattern) {
    Pattern pattern = Pattern.compile(classPattern);
    followedFields =
        new ClassValue<>() {
          @Override
          protected List<Field> computeValue(Class<?> type) {
            return pattern.matcher(type.getName()).lookingAt()
                ? Arrays.stream(type.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .filter(field -> !field.getType().isPrimitive() && field.trySetAccessible())
                    .toList()
                : List.of();
          }
        };
  }

  /** Returns the total length of the byte arrays that are reachable from {@code root}. */
  long countArrayBytes(Object root) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Object> pending = new ArrayList<>(List.of(root));
    long byteCount = 0;
    while (!pending.isEmpty()) {
      Object object = pending.removeLast();
      if (object == null || !visited.add(object)) {
        continue;
      }
      switch (object) {
        case byte[] bytes -> byteCount += bytes.length;
        case Object[] elements -> Collections.addAll(pending, elements);
        case Collection<?> elements -> pending.addAll(elements);
        case Map<?, ?> map -> Collections.addAll(pending, map.keySet(), map.values());
        default ->
            followedFields
                .get(object.getClass())
                .forEach(field -> pending.add(readField(field, object)));
      }
    }
    return byteCount;
  }

  private static Object readField(Field field, Object object) {
    try {
      return field.get(object);
    } catch (IllegalAccessException exception) {
      throw new LinkageError(exception.getMessage(), exception);
    }
  }
}
