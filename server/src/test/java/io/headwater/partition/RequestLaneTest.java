package io.headwater.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Operation;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class RequestLaneTest {
  @Test
  void elapsedTimeMovesOnlyALargeScriptBehindSlowRequests() {
    var script =
        (Operation)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Operation.class}, (_, _, _) -> true);

    assertThat(RequestLane.values())
        .filteredOn(lane -> lane.isTimeSliced(script))
        .containsExactly(RequestLane.LARGE);
  }
}
