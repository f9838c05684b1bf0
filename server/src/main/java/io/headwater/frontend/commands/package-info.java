/** Commands that describe or configure the connection, the node and the cluster. */
@NullMarked
package io.headwater.frontend.commands;

import org.jspecify.annotations.NullMarked;
