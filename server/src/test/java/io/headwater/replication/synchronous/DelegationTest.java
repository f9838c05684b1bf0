package io.headwater.replication.synchronous;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DelegationTest {
  /** An inherited default method would behave differently only for synchronous keys. */
  @ParameterizedTest
  @ValueSource(classes = {GuardedOperation.class, ObservedKeyspace.class})
  void overridesEveryDefaultMethod(Class<?> wrapper) {
    assertThat(
            Stream.of(wrapper.getMethods())
                .filter(method -> !Modifier.isStatic(method.getModifiers()))
                .filter(Method::isDefault))
        .isEmpty();
  }
}
