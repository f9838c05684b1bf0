package io.headwater.cluster.rpc;

/** A remote procedure, whose argument and result travel as JSON. It must be safe to run twice. */
public record Procedure<A, R>(
    String name, Class<A> argumentType, Class<R> resultType, Effect effect) {
  /** What a request would do if it ran after its call has ended. */
  public enum Effect {
    /** Nothing that a client or operator could notice. */
    HARMLESS,
    /** It would change state unless the call has succeeded. It starts only under a lease. */
    COMPARE_AND_SET,
    /** It would change state. It starts only under a lease. */
    MUTATION,
    /** A long {@link #MUTATION}, whose future is cancelled once its caller sends no requests. */
    CANCELLABLE_MUTATION
  }

  public Procedure(String name, Class<A> argumentType, Class<R> resultType) {
    this(name, argumentType, resultType, Effect.HARMLESS);
  }
}
