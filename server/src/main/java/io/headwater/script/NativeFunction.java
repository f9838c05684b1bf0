package io.headwater.script;

import static java.lang.invoke.MethodType.methodType;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.file.Path;

/**
 * A function of Lua or the C library, called without boxing. Every argument and the result travel
 * as a {@code long}; a {@code double} travels as its bits.
 *
 * <p>A signature is the result's letter, a colon and the parameters' letters: {@code v} for void,
 * {@code i} for int, {@code d} for double, and {@code p} for a pointer or size.
 */
@SuppressWarnings("restricted")
record NativeFunction(MethodHandle handle) {
  private static final MethodType UNIFORM_TYPE =
      methodType(long.class, long.class, long.class, long.class, long.class);

  static MemorySegment findSymbol(String name) {
    LuaLibrary.loadLibrary(Path.of(System.getProperty("java.io.tmpdir")));
    return SymbolLookup.loaderLookup().or(Linker.nativeLinker().defaultLookup()).findOrThrow(name);
  }

  static NativeFunction linkFunction(String name, String signature) {
    MethodHandle handle =
        Linker.nativeLinker().downcallHandle(findSymbol(name), parseSignature(signature));
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    int doubleIndex = handle.type().parameterList().indexOf(double.class);
    if (doubleIndex >= 0) {
      MethodType type = methodType(double.class, long.class);
      handle =
          MethodHandles.filterArguments(
              handle, doubleIndex, findMethod(lookup, Double.class, "longBitsToDouble", type));
    }
    if (handle.type().returnType() == double.class) {
      MethodType type = methodType(long.class, double.class);
      handle =
          MethodHandles.filterReturnValue(
              handle, findMethod(lookup, Double.class, "doubleToRawLongBits", type));
    }
    int parameterCount = handle.type().parameterCount();
    handle =
        MethodHandles.dropArguments(
            handle,
            parameterCount,
            UNIFORM_TYPE.dropParameterTypes(0, parameterCount).parameterList());
    return new NativeFunction(MethodHandles.explicitCastArguments(handle, UNIFORM_TYPE));
  }

  /** Returns a C function pointer to a static method of the caller, which must never throw. */
  static long createCallback(MethodHandles.Lookup caller, String name, String signature) {
    FunctionDescriptor descriptor = parseSignature(signature);
    MethodHandle method = findMethod(caller, caller.lookupClass(), name, descriptor.toMethodType());
    return Linker.nativeLinker().upcallStub(method, descriptor, Arena.global()).address();
  }

  long callFunction(long first) {
    return callFunction(first, 0, 0, 0);
  }

  long callFunction(long first, long second) {
    return callFunction(first, second, 0, 0);
  }

  long callFunction(long first, long second, long third) {
    return callFunction(first, second, third, 0);
  }

  long callFunction(long first, long second, long third, long fourth) {
    try {
      return (long) handle.invokeExact(first, second, third, fourth);
    } catch (Throwable failure) {
      throw new IllegalStateException("the call of a Lua API function failed", failure);
    }
  }

  private static MethodHandle findMethod(
      MethodHandles.Lookup lookup, Class<?> owner, String name, MethodType type) {
    try {
      return lookup.findStatic(owner, name, type);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError(owner + " has no method " + name + type, exception);
    }
  }

  private static FunctionDescriptor parseSignature(String signature) {
    MemoryLayout[] parameters =
        signature.chars().skip(2).mapToObj(NativeFunction::getLayout).toArray(MemoryLayout[]::new);
    return signature.startsWith("v")
        ? FunctionDescriptor.ofVoid(parameters)
        : FunctionDescriptor.of(getLayout(signature.charAt(0)), parameters);
  }

  private static MemoryLayout getLayout(int letter) {
    return switch (letter) {
      case 'i' -> ValueLayout.JAVA_INT;
      case 'd' -> ValueLayout.JAVA_DOUBLE;
      default -> ValueLayout.JAVA_LONG;
    };
  }
}
