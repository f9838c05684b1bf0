/**
 * A TCP proxy that behaves like a wide-area link: latency, shared caps, a bounded buffer and cuts.
 *
 * <p>A byte passes through three stages: it is <em>pending</em> in its {@code Flow}, is admitted to
 * the link buffer by the {@code LinkShaper}, and is <em>in flight</em> until its delivery time. One
 * event loop owns all state. A connection never reorders, duplicates or skips bytes.
 */
@NullMarked
package io.headwater.local.emulator;

import org.jspecify.annotations.NullMarked;
