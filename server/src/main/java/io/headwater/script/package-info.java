/**
 * Runs scripts in the reference implementation of Lua 5.1, a C library, with Valkey's libraries.
 *
 * <p>A Lua error is a {@code longjmp}, which must never cross a Java frame. So Java calls only API
 * functions that run no metamethod, the allocator never fails while Java is the caller, and errors
 * of Java functions are raised by a hook after they have returned. An interpreter runs on one
 * thread at a time; only the watchdog accesses it from another.
 */
@NullMarked
package io.headwater.script;

import org.jspecify.annotations.NullMarked;
