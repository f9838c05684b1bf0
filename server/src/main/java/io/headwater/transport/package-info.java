/** Message connections between nodes. */
@NullMarked
package io.headwater.transport;

import org.jspecify.annotations.NullMarked;
