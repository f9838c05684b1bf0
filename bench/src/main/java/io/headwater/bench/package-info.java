/**
 * The {@code bench} and {@code demo} commands. The calling thread controls a run: it starts the
 * load, injects the faults and collects a recording, from which the report is computed.
 */
@NullMarked
package io.headwater.bench;

import org.jspecify.annotations.NullMarked;
