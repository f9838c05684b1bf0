package io.headwater.simulation.sites;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.util.function.Consumer;

/** Loads its own copy of the project's classes, in which one method has another body. */
final class MethodReplacingLoader extends ClassLoader {
  private final String className;
  private final String methodName;
  private final Consumer<CodeBuilder> body;
  private int replacedCount;

  /** {@code className} is relative to {@code io.headwater}. */
  MethodReplacingLoader(String className, String methodName, Consumer<CodeBuilder> body) {
    super(MethodReplacingLoader.class.getClassLoader());
    this.className = "io.headwater." + className;
    this.methodName = methodName;
    this.body = body;
  }

  int getReplacedCount() {
    return replacedCount;
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("io.headwater.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes =
          name.equals(className) ? replaceMethod(input.readAllBytes()) : input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException failure) {
      throw new ClassNotFoundException(name, failure);
    }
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
