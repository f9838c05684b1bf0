/**
 * The site as cluster clients see it: which node serves a slot, and what each library is shown.
 * Immutable.
 */
@NullMarked
package io.headwater.frontend.topology;

import org.jspecify.annotations.NullMarked;
