package io.headwater.script;

/** The keys of a table, by which an encoder chooses between an array and a map. */
final class TableShape {
  final int entryCount;

  /** Whether every key is a positive 32-bit integer. */
  boolean indexed = true;

  double maxIndex;

  TableShape(LuaStack stack, int tableIndex) {
    entryCount =
        stack.visitEntries(
            tableIndex,
            (keyIndex, _) -> {
              double key =
                  stack.getType(keyIndex) == LuaType.NUMBER ? stack.getNumber(keyIndex) : 0;
              indexed &= key >= 1 && key <= Integer.MAX_VALUE && key == Math.floor(key);
              maxIndex = Math.max(maxIndex, key);
            });
  }
}
