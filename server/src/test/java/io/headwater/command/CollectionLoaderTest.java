package io.headwater.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.collection.ValueType;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.keyspace.WorkMeter;
import org.junit.jupiter.api.Test;

class CollectionLoaderTest {
  @Test
  void sortEndsAtTheWorkLimit() {
    var loader = new CollectionLoader(ValueType.SET);
    for (int member = 0; member < 10_000; member++) {
      loader.addElement(Integer.toString(member).getBytes(UTF_8));
    }

    assertThatThrownBy(() -> WorkMeter.runWithLimit(10_000, loader::createRecord))
        .isInstanceOf(TimeSliceException.class);
  }
}
