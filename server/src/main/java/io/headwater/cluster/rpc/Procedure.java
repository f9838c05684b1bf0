package io.headwater.cluster.rpc;

/** A remote procedure, whose argument and result travel as JSON. It must be safe to run twice. */
public record Procedure<A, R>(String name, Class<A> argumentType, Class<R> resultType) {}
