package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.config.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

final class ScratchNodeTest {
  @Test
  void reservedPortStaysBoundAndAcceptsAListener() throws IOException {
    Deque<Runnable> stopSteps = new ArrayDeque<>();
    try {
      Address address = ScratchNode.reserveAddress(stopSteps);

      assertThatThrownBy(() -> bindListener(address, /* reuseAddress= */ false))
          .isInstanceOf(BindException.class);
      bindListener(address, /* reuseAddress= */ true);
    } finally {
      Node.runSteps(stopSteps);
    }
  }

  private static void bindListener(Address address, boolean reuseAddress) throws IOException {
    try (var listener = new ServerSocket()) {
      listener.setReuseAddress(reuseAddress);
      listener.bind(new InetSocketAddress(address.host(), address.port()));
    }
  }
}
