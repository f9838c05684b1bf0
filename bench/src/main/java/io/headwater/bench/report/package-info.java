/** Pure functions from a recording to the figures, the validity verdicts and the plot of a run. */
@NullMarked
package io.headwater.bench.report;

import org.jspecify.annotations.NullMarked;
