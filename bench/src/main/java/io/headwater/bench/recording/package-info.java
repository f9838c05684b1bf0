/**
 * The parameters and raw measurements of a run. They are stored as JSON, and those of several
 * generator processes merge without loss. Times are relative to the end of the warm-up.
 */
@NullMarked
package io.headwater.bench.recording;

import org.jspecify.annotations.NullMarked;
