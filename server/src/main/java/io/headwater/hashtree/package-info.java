/**
 * A partition's hash tree, and the sketches that find the differing records under one of its nodes.
 *
 * <p>A node's hash is a sum, so it depends on the records and not on the order of their changes. A
 * tree has one writer.
 */
@NullMarked
package io.headwater.hashtree;

import org.jspecify.annotations.NullMarked;
