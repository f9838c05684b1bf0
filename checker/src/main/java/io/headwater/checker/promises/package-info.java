/**
 * One checker per promise. Checkers are pure functions of a history, and report only what no
 * permitted execution can explain.
 */
@NullMarked
package io.headwater.checker.promises;

import org.jspecify.annotations.NullMarked;
