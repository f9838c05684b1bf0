package io.headwater.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * A function of the C library. It is linked at its first call, so a class can declare a function
 * that only some systems have. Calls box their arguments and do not suit a hot path. Thread-safe.
 */
public final class LibcFunction {
  private final String name;
  private final FunctionDescriptor descriptor;
  private final Linker.Option[] options;
  private @Nullable MethodHandle handle;

  public LibcFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
    this.name = name;
    this.descriptor = descriptor;
    this.options = options.clone();
  }

  /**
   * Returns the function's boxed result, which is null for a {@code void} function.
   *
   * @throws UnsupportedOperationException if the C library lacks the function
   */
  public Object callFunction(Object... arguments) {
    MethodHandle function = linkFunction();
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IllegalStateException("the call of C function " + name + " failed", failure);
    }
  }

  @SuppressWarnings("restricted")
  private synchronized MethodHandle linkFunction() {
    if (handle == null) {
      Linker linker = Linker.nativeLinker();
      MemorySegment address =
          linker
              .defaultLookup()
              .find(name)
              .orElseThrow(
                  () -> new UnsupportedOperationException("the C library has no function " + name));
      handle = linker.downcallHandle(address, descriptor, options);
    }
    return handle;
  }
}
