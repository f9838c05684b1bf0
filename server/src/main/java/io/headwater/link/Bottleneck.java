package io.headwater.link;

/**
 * What has limited a node's sending to one site for the last seconds. The order is the priority.
 */
public enum Bottleneck {
  /** The link accepts everything that the sessions offer. */
  NONE,
  /** The CPU of the other site's gateway. */
  DECODER,
  /** The CPU of the sending node. */
  ENCODER,
  /** The link's capacity or the configured cap. */
  LINK;

  public static Bottleneck max(Bottleneck first, Bottleneck second) {
    return first.compareTo(second) >= 0 ? first : second;
  }
}
