/** The {@code headwater} command. Results go to standard output, progress to standard error. */
@NullMarked
package io.headwater.cli;

import org.jspecify.annotations.NullMarked;
