/**
 * The command {@code check}: records what clients send and receive while faults are injected, then
 * checks that history against each promise. It observes sites only through the client protocol and
 * the admin API. One thread runs the phases of a check in order.
 */
@NullMarked
package io.headwater.checker;

import org.jspecify.annotations.NullMarked;
