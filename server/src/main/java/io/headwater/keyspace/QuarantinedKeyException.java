package io.headwater.keyspace;

/** A read operation has accessed a key that this site refuses; see {@link Failure#DIVERGED}. */
public final class QuarantinedKeyException extends RuntimeException {
  /** The client's error. It omits the key, which may be long or binary. */
  public static final String ERROR =
      "DIVERGED This site has served a newer value than the source holds. List such keys with"
          + " `headwater lost-writes list`, and release them with `headwater lost-writes apply` or"
          + " `headwater lost-writes discard`";

  public QuarantinedKeyException() {
    super(ERROR, null, false, false);
  }
}
