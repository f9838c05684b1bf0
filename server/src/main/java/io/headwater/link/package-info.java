/**
 * The interface for packet delivery between the partition leaders of different sites.
 *
 * <p>Delivery is unreliable: sessions detect a lost, repeated or reordered packet. The subpackages
 * implement it.
 */
@NullMarked
package io.headwater.link;

import org.jspecify.annotations.NullMarked;
