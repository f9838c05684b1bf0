/**
 * The wire format of the client port: parses RESP requests, and copies encoded replies to a socket.
 * Each instance is confined to one event loop.
 */
@NullMarked
package io.headwater.resp;

import org.jspecify.annotations.NullMarked;
