package io.headwater.cluster.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Why a site does not become the source, follow the source, or become a voter.
 *
 * @param requiredCommand null if the wait can end without an operator
 */
public record WaitCause(String cause, @Nullable Command requiredCommand) {
  /** The operator's command that ends a wait. */
  public enum Command {
    PROMOTE,
    SINK_ADD,
    SINK_ADD_FORCE,
    SINK_RESET,
    SINK_RESET_FORCE
  }

  public WaitCause {
    Objects.requireNonNull(cause, "cause is required");
  }
}
