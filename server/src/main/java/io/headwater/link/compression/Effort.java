package io.headwater.link.compression;

/** How much CPU time to spend on a frame. One connection may mix efforts in any order. */
public enum Effort {
  /** For an encoder that is the bottleneck. Whole records go to zstd instead of the models. */
  MINIMUM,

  /** For a link with spare capacity. */
  FAST,
  /** For a link that is the bottleneck. */
  MAXIMUM
}
