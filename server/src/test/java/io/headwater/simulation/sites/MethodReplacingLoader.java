package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Loads its own copy of the project's classes, in which some methods have another body. */
final class MethodReplacingLoader extends TransformingLoader {
  private record MethodName(String className, String methodName) {}

  private final Map<MethodName, Consumer<CodeBuilder>> bodies = new HashMap<>();
  private final Set<MethodName> replacedMethods = ConcurrentHashMap.newKeySet();

  /** {@code className} is relative to {@code io.headwater}. All overloads get {@code body}. */
  MethodReplacingLoader(String className, String methodName, Consumer<CodeBuilder> body) {
    bodies.put(new MethodName("io.headwater." + className, methodName), body);
  }

  /** Replaces a further method, for a rule that the server enforces twice. */
  MethodReplacingLoader addReplacement(
      String className, String methodName, Consumer<CodeBuilder> body) {
    bodies.put(new MethodName("io.headwater." + className, methodName), body);
    return this;
  }

  void assertAllReplaced() {
    assertThat(replacedMethods).as("replaced methods").isEqualTo(bodies.keySet());
  }

  /**
   * Asserts that the method {@code scriptName} of a new {@code scriptClass} passes on the real
   * classes, and that {@code checker} fails it on those of this loader.
   */
  void assertCaught(Class<?> checker, Class<?> scriptClass, String scriptName)
      throws ReflectiveOperationException {
    runScript(scriptClass, scriptName);

    Throwable failure =
        catchThrowable(() -> runScript(loadClass(scriptClass.getName()), scriptName));

    assertAllReplaced();
    assertThat(failure).cause().hasMessageStartingWith(checker.getSimpleName() + ":");
  }

  private static void runScript(Class<?> scriptClass, String scriptName)
      throws ReflectiveOperationException {
    var constructor = scriptClass.getDeclaredConstructor();
    constructor.setAccessible(true);
    Method script = scriptClass.getDeclaredMethod(scriptName);
    script.setAccessible(true);
    script.invoke(constructor.newInstance());
  }

  @Override
  byte[] transformClass(String name, byte[] bytes) {
    if (bodies.keySet().stream().noneMatch(method -> method.className.equals(name))) {
      return bytes;
    }
    ClassFile classFile = ClassFile.of();
    return classFile.transformClass(
        classFile.parse(bytes),
        (builder, element) -> {
          if (element instanceof MethodModel method
              && bodies.containsKey(new MethodName(name, method.methodName().stringValue()))) {
            var replaced = new MethodName(name, method.methodName().stringValue());
            replacedMethods.add(replaced);
            builder.withMethodBody(
                method.methodName(),
                method.methodType(),
                method.flags().flagsMask(),
                bodies.get(replaced));
          } else {
            builder.with(element);
          }
        });
  }
}
