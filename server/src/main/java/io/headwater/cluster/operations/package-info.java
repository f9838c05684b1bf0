/**
 * The operator's operations on a whole site, such as creation, promotion, switchover and backup.
 *
 * <p>All state belongs to the control scheduler.
 */
@NullMarked
package io.headwater.cluster.operations;

import org.jspecify.annotations.NullMarked;
