package io.headwater.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FuturesTest {
  private final CompletableFuture<List<String>> source = new CompletableFuture<>();

  @Test
  void logsTheExceptionOfACallback() {
    Futures.endChain(source.thenApply(List::getFirst));

    assertThat(captureLog(() -> source.complete(List.of()))).contains("NoSuchElementException");
  }

  @Test
  void logsTheExceptionOfAHandlerOfAnExpectedFailure() {
    Futures.endChain(source.whenComplete((_, _) -> new ArrayDeque<String>().remove()));

    assertThat(captureLog(() -> source.completeExceptionally(new IOException("refused"))))
        .contains("Suppressed: java.util.NoSuchElementException");
  }

  @Test
  void ignoresAnExpectedFailure() {
    Futures.endChain(source.thenApply(List::getFirst));

    assertThat(captureLog(() -> source.completeExceptionally(new IOException("refused"))))
        .doesNotContain("failed unexpectedly");
  }

  private static String captureLog(Runnable action) {
    PrintStream original = System.err;
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      action.run();
    } finally {
      System.setErr(original);
    }
    return log.toString(UTF_8);
  }
}
