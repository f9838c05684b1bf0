package io.headwater.script;

/** The function {@code libraryName.name} of scripts, which is written in Java. */
record HostFunction(String libraryName, String name, Body body) {
  @FunctionalInterface
  interface Body {
    /**
     * Reads the arguments from {@code stack}, pushes the results and returns their count. Any
     * exception but a {@link LuaException} aborts the script.
     */
    int callFunction(Execution execution, LuaStack stack);
  }
}
