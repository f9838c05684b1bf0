/**
 * {@code MULTI}, {@code EXEC} and {@code WATCH}. No error lets a transaction commit without the
 * comparison that its client asked for.
 */
@NullMarked
package io.headwater.frontend.transaction;

import org.jspecify.annotations.NullMarked;
