package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/**
 * An expected failure of docs/reference/known-issues.md. A change of the server can move its seed.
 */
final class InterruptedResetTest {
  @Test
  void sourceOnDisksFromDuringAResetDoesNotRefillItsSink() {
    assertThatThrownBy(new SimulationRun(560_502_112, false)::runSimulation)
        .hasMessageContainingAll("Convergence", "that this source has lost");
  }
}
