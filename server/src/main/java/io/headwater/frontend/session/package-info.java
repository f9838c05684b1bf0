/**
 * The contract between a connection and the commands that need one: {@code Session} and the handler
 * types.
 */
@NullMarked
package io.headwater.frontend.session;

import org.jspecify.annotations.NullMarked;
