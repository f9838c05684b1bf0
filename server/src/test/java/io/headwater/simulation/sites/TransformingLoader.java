package io.headwater.simulation.sites;

import java.io.IOException;
import java.io.InputStream;

/** Loads its own copy of the project's classes, with changed code. */
abstract class TransformingLoader extends ClassLoader {
  TransformingLoader() {
    super(TransformingLoader.class.getClassLoader());
  }

  /**
   * Returns the class file to define for the class {@code name}, whose original is {@code bytes}.
   */
  abstract byte[] transformClass(String name, byte[] bytes);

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
      byte[] bytes = transformClass(name, input.readAllBytes());
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException failure) {
      throw new ClassNotFoundException(name, failure);
    }
  }
}
