package io.headwater.script;

import java.nio.ByteBuffer;
import java.util.Map;

/**
 * Makes the Lua library hash every byte of a string below 2 KiB. {@code luaS_newlstr} steps through
 * a string by {@code (length >> 5) + 1}, so interning long strings that differ in skipped bytes
 * takes quadratic time. The patch changes the shift to 11 (journal/bug-115-similar-strings.md).
 *
 * @param offset the position of the shift instruction in the library's file
 * @param original the instruction's four bytes, in file order
 */
record StringHashPatch(int offset, int original, int replacement) {
  private static final Map<String, StringHashPatch> PATCHES_BY_FILE_NAME =
      Map.of(
          // shr rcx, 5
          "liblua5164.so", new StringHashPatch(0x11ab7, 0x48c1e905, 0x48c1e90b),
          // lsr x0, x2, #5
          "liblua51arm64.so", new StringHashPatch(0x10a10, 0x40fc45d3, 0x40fc4bd3));

  /** Changes {@code contents}, unless {@code fileName} is a library for macOS, which is signed. */
  static void applyPatch(String fileName, byte[] contents) {
    StringHashPatch patch = PATCHES_BY_FILE_NAME.get(fileName);
    if (patch == null) {
      return;
    }
    ByteBuffer buffer = ByteBuffer.wrap(contents);
    if (buffer.getInt(patch.offset) != patch.original) {
      throw new LinkageError(
          "%s has %08x at offset=%#x, expected %08x"
              .formatted(fileName, buffer.getInt(patch.offset), patch.offset, patch.original));
    }
    buffer.putInt(patch.offset, patch.replacement);
  }
}
