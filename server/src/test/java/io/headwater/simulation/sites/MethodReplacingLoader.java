package io.headwater.simulation.sites;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.util.function.Consumer;

/** Loads its own copy of the project's classes, in which one method has another body. */
final class MethodReplacingLoader extends TransformingLoader {
  private final String className;
  private final String methodName;
  private final Consumer<CodeBuilder> body;
  private int replacedCount;

  /** {@code className} is relative to {@code io.headwater}. */
  MethodReplacingLoader(String className, String methodName, Consumer<CodeBuilder> body) {
    this.className = "io.headwater." + className;
    this.methodName = methodName;
    this.body = body;
  }

  int getReplacedCount() {
    return replacedCount;
  }

  @Override
  byte[] transformClass(String name, byte[] bytes) {
    return name.equals(className) ? replaceMethod(bytes) : bytes;
  }

  private byte[] replaceMethod(byte[] bytes) {
    ClassFile classFile = ClassFile.of();
    return classFile.transformClass(
        classFile.parse(bytes),
        (builder, element) -> {
          if (element instanceof MethodModel method
              && method.methodName().equalsString(methodName)) {
            replacedCount++;
            builder.withMethodBody(
                method.methodName(), method.methodType(), method.flags().flagsMask(), body);
          } else {
            builder.with(element);
          }
        });
  }
}
