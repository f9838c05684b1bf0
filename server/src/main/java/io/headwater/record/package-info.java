/** Keys, versions and the canonical record encoding. */
@NullMarked
package io.headwater.record;

import org.jspecify.annotations.NullMarked;
