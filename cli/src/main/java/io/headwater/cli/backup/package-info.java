/**
 * Moves data into and out of a running site: backup files, restore, and import from Redis. All
 * classes block their callers, and hold a bounded amount of data whatever the size of the site.
 */
@NullMarked
package io.headwater.cli.backup;

import org.jspecify.annotations.NullMarked;
