package io.headwater.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.binary.MalformedDataException;
import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.Resource;
import io.headwater.cluster.rpc.ControlMessage.Announcement;
import io.headwater.cluster.rpc.ControlMessage.Claim;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlMessageTest {
  @ParameterizedTest
  @ValueSource(longs = {ControlMessage.Heartbeat.UNKNOWN_SPARE_BYTES, -1})
  void rejectsTruncatedHeartbeat(long spareBytes) {
    List<Claim> claims = List.of(new Claim(3, 7, true));
    var heartbeat =
        new ControlMessage.Heartbeat(
            new Announcement(true, claims, true, List.of("b")),
            new ControlMessage.Measurements(
                new NodeHealth(0.25, Resource.CPU, Map.of(Resource.CPU, 0.012)),
                new TreeMap<>(Map.of(3, 900)),
                spareBytes == ControlMessage.Heartbeat.UNKNOWN_SPARE_BYTES ? 0 : 0.75),
            new TreeMap<>(Map.of(4, 2)),
            5,
            -9,
            spareBytes);
    byte[] message = heartbeat.encode();

    assertThat(ControlMessage.decode(message)).isEqualTo(heartbeat);
    assertThatThrownBy(() -> ControlMessage.decode(Arrays.copyOf(message, message.length - 1)))
        .isInstanceOf(MalformedDataException.class);
  }
}
