package io.headwater.cluster.model;

/** The outcome of a promotion's attempt to fence and drain the previous source. */
public enum DrainResult {
  /** The source stopped accepting writes and handed over all of them. */
  DRAINED,
  /** The source never answered. */
  UNREACHABLE,
  /** The source stopped answering before it had handed over. */
  INTERRUPTED,
  /** The site answered, but is not the source of this site's epoch. */
  NOT_SOURCE,
  /** The source has lost writes that its sinks hold. */
  SOURCE_LOST_DATA,
  /** The operator forced the promotion. */
  SKIPPED
}
