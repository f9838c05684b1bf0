/**
 * Sockets, the order of replies, and the memory of requests. It knows no command. An event loop
 * owns its connections and their requests.
 */
@NullMarked
package io.headwater.frontend.connection;

import org.jspecify.annotations.NullMarked;
