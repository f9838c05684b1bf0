/** Paced, compressed packet delivery between the partition leaders of different sites. */
@NullMarked
package io.headwater.link;

import org.jspecify.annotations.NullMarked;
