package io.headwater.script;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import org.slf4j.LoggerFactory;

/**
 * Makes the Lua library hash every byte of a string. {@code luaS_newlstr} reads at most 32, so
 * interning long strings that differ in other bytes takes quadratic time
 * (journal/bugs/115-similar-strings.md).
 *
 * <p>The replacement keeps Lua's function for the first 2 KiB, which keeps the order in which
 * {@code pairs} visits shorter keys. It hashes the rest with the processor's CRC-32C instruction,
 * eight bytes at a time.
 *
 * @param offset the position of the replaced code in the library's file
 * @param originalChecksum the CRC-32 of the replaced code
 * @param listing one instruction per line: its bytes in file order, a semicolon and its assembly
 */
record StringHashPatch(int offset, int originalChecksum, String listing) {
  /** The string is in rsi and its length in rdx. The result is in ebp, and "done" follows. */
  private static final String X86_64_LISTING =
      """
      4157            ;        push r15
      4156            ;        push r14
      4989f6          ;        mov r14, rsi
      4155            ;        push r13
      4989d5          ;        mov r13, rdx
      4154            ;        push r12
      55              ;        push rbp
      89d5            ;        mov ebp, edx
      53              ;        push rbx
      4883ec18        ;        sub rsp, 24
      48897c2408      ;        mov [rsp + 8], rdi
      4881fa00080000  ; words: cmp rdx, 2048
      720d            ;        jb bytes
      4883ea08        ;        sub rdx, 8
      f2480f38f12c16  ;        crc32 rbp, [rsi + rdx]
      ebea            ;        jmp words
      ffca            ; bytes: dec edx
      7819            ;        js done
      89e8            ;        mov eax, ebp
      c1e005          ;        shl eax, 5
      89e9            ;        mov ecx, ebp
      c1e902          ;        shr ecx, 2
      01c8            ;        add eax, ecx
      0fb60c16        ;        movzx ecx, byte [rsi + rdx]
      01c8            ;        add eax, ecx
      31c5            ;        xor ebp, eax
      ebe6            ;        jmp bytes
      90              ;        nop
      90              ;        nop
      90              ;        nop
      """;

  /** The string is in x1 and its length in x2. The result is in w20, and "done" follows. */
  private static final String AARCH64_LISTING =
      """
      f76303a9        ;        stp x23, x24, [sp, #48]
      f50302aa        ;        mov x21, x2
      f92300f9        ;        str x25, [sp, #64]
      f80301aa        ;        mov x24, x1
      5f0020f1        ; words: cmp x2, #2048
      a3000054        ;        b.lo bytes
      422000d1        ;        sub x2, x2, #8
      236862f8        ;        ldr x3, [x1, x2]
      945ec39a        ;        crc32cx w20, w20, x3
      fbffff17        ;        b words
      420400f1        ; bytes: subs x2, x2, #1
      e3000054        ;        b.lo done
      24686238        ;        ldrb w4, [x1, x2]
      837e0253        ;        lsr w3, w20, #2
      6314140b        ;        add w3, w3, w20, lsl #5
      6300040b        ;        add w3, w3, w4
      9402034a        ;        eor w20, w20, w3
      f9ffff17        ;        b bytes
      """;

  private static final Pattern CRC_FEATURE =
      Pattern.compile("^(flags|Features)\\s*:.*\\b(sse4_2|crc32)\\b", Pattern.MULTILINE);

  private static final Map<String, StringHashPatch> PATCHES_BY_FILE_NAME =
      Map.of(
          "liblua5164.so", new StringHashPatch(0x11ab0, 0xd9d8603b, X86_64_LISTING),
          "liblua51arm64.so", new StringHashPatch(0x10a10, 0xd880d485, AARCH64_LISTING));

  /** Returns whether {@code cpuInfo}, from {@code /proc/cpuinfo}, lists the CRC-32C instruction. */
  static boolean listsCrcInstruction(String cpuInfo) {
    return CRC_FEATURE.matcher(cpuInfo).find();
  }

  /** Without {@code /proc}, the instruction is far more likely than its absence. */
  private static boolean hasCrcInstruction() {
    try {
      return listsCrcInstruction(
          Files.readString(Path.of("/proc/cpuinfo"), StandardCharsets.ISO_8859_1));
    } catch (IOException _) {
      return true;
    }
  }

  /** Changes {@code contents}, unless {@code fileName} is a library for macOS, which is signed. */
  static void applyPatch(String fileName, byte[] contents) {
    StringHashPatch patch = PATCHES_BY_FILE_NAME.get(fileName);
    if (patch == null) {
      return;
    }
    if (!hasCrcInstruction()) {
      LoggerFactory.getLogger(StringHashPatch.class)
          .warn(
              "the processor lacks CRC-32C instructions; scripts with many long strings are slow");
      return;
    }
    byte[] code = HexFormat.of().parseHex(patch.listing.replaceAll(";.*|\\s", ""));
    var checksum = new CRC32();
    checksum.update(contents, patch.offset, code.length);
    if ((int) checksum.getValue() != patch.originalChecksum) {
      throw new LinkageError(
          "%s has code with checksum %08x at offset=%#x, expected %08x"
              .formatted(fileName, checksum.getValue(), patch.offset, patch.originalChecksum));
    }
    System.arraycopy(code, 0, contents, patch.offset, code.length);
  }
}
