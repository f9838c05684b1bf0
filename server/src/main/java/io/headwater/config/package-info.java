/**
 * A node's configuration file, parsed once into immutable records. {@code ConfigParser} defines
 * every key, its default and its valid range.
 */
@NullMarked
package io.headwater.config;

import org.jspecify.annotations.NullMarked;
