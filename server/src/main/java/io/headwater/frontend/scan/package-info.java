/**
 * Commands that visit every key of a node or site, page by page, from their connection's event
 * loop.
 */
@NullMarked
package io.headwater.frontend.scan;

import org.jspecify.annotations.NullMarked;
