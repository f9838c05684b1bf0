package io.headwater.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;

class RedisTypeTest {
  @Test
  void writesAListOfMillionsOfElementsAsOnePayload() {
    int elementCount = 0x30_0000;

    byte[][] command =
        RedisType.LIST.createWriteCommand(
            new byte[] {'k'}, Collections.nCopies(elementCount, new byte[] {'x'}));

    assertThat(command.length).isEqualTo(4);
    assertThat(command[0]).asString(ISO_8859_1).isEqualTo("RESTORE");
    String expectedValue = "\u0001\u0080\u00000\u0000\u0000" + "\u0001x".repeat(elementCount);
    assertThat(new String(command[3], ISO_8859_1).startsWith(expectedValue)).isTrue();
  }
}
