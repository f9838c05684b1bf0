/** The script commands, and their forwarded form. A script runs on its partition's threads. */
@NullMarked
package io.headwater.frontend.scripting;

import org.jspecify.annotations.NullMarked;
