package io.headwater.script;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StringHashPatchTest {
  @ParameterizedTest
  @CsvSource({
    "'flags\t\t: fpu sse4_1 sse4_2 popcnt', true",
    "'Features\t: fp asimd crc32', true",
    "'flags\t\t: fpu sse sse2 sse4_1', false",
    "'Features\t: fp asimd evtstrm', false"
  })
  void findsTheCrcInstructionAmongTheProcessorsFeatures(String line, boolean expected) {
    assertThat(StringHashPatch.listsCrcInstruction("processor\t: 0\n" + line + "\n"))
        .isEqualTo(expected);
  }
}
