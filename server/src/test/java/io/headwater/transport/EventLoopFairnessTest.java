package io.headwater.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** Bug 513: a task queue that never emptied kept an event loop from its sockets for 1 s. */
class EventLoopFairnessTest {
  /** Netty reads its clock after every 64 tasks. */
  private static final int MAX_TASKS_PER_ITERATION = 64;

  @Test
  void consensusLoopEndsItsIterationWhileTasksRemain() throws Exception {
    try (var network = new NettyNetwork(_ -> {})) {
      EventLoop loop = NettyNetwork.getEventLoop(network.createScheduler("consensus"));

      assertThat(countTasksOfOneIteration(loop)).isLessThanOrEqualTo(MAX_TASKS_PER_ITERATION);
    }
  }

  @Test
  void clientLoopEndsItsIterationWhileTasksRemain() throws Exception {
    EventLoopGroup loops = NettyNetwork.createEventLoopGroup("client", 1);
    try {
      assertThat(countTasksOfOneIteration(loops.next()))
          .isLessThanOrEqualTo(MAX_TASKS_PER_ITERATION);
    } finally {
      loops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
    }
  }

  /** Each task takes at least 1 ms, so a slower machine only lowers the result. */
  private static int countTasksOfOneIteration(EventLoop loop) throws Exception {
    var result = new CompletableFuture<Integer>();
    loop.execute(
        new Runnable() {
          private int taskCount;

          @Override
          public void run() {
            if (taskCount++ == 0) {
              ((SingleThreadEventLoop) loop)
                  .executeAfterEventLoopIteration(() -> result.complete(taskCount));
            }
            long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(1);
            while (System.nanoTime() < deadlineNanos) {
              LockSupport.parkNanos(deadlineNanos - System.nanoTime());
            }
            if (!result.isDone()) {
              loop.execute(this);
            }
          }
        });
    return result.get(20, SECONDS);
  }
}
