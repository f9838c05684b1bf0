package io.headwater.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.FunctionDescriptor;
import org.junit.jupiter.api.Test;

class LibcFunctionTest {
  @Test
  void passesArgumentsAndResults() {
    var absolute = new LibcFunction("abs", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    assertThat(absolute.callFunction(-7)).isEqualTo(7);
    assertThat(absolute.callFunction(3)).isEqualTo(3);
  }

  @Test
  void reportsAMissingFunctionOnlyWhenItIsCalled() {
    var missing = new LibcFunction("headwater_missing", FunctionDescriptor.ofVoid());

    assertThatThrownBy(missing::callFunction)
        .isInstanceOf(UnsupportedOperationException.class)
        .hasMessageContaining("headwater_missing");
  }
}
