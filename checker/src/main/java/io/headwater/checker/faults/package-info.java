/**
 * Seeded faults on a local deployment. Faults run one at a time on the caller's thread, and each
 * restores all nodes and links before it returns.
 */
@NullMarked
package io.headwater.checker.faults;

import org.jspecify.annotations.NullMarked;
