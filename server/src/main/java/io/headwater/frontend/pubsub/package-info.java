/**
 * Publish/subscribe within a site. Any thread may deliver a message, and the subscriber's event
 * loop writes it.
 */
@NullMarked
package io.headwater.frontend.pubsub;

import org.jspecify.annotations.NullMarked;
