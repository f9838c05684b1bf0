/** Time and threads, injected so that the simulator can run the production classes. */
@NullMarked
package io.headwater.runtime;

import org.jspecify.annotations.NullMarked;
