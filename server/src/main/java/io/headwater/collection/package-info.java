/**
 * Hashes, lists, sets and sorted sets. A small one is a single record, a {@link
 * io.headwater.collection.PackedCollection}. A large one is a {@link
 * io.headwater.collection.PagedHeader} and one or two {@link io.headwater.collection.PageTree}s,
 * whose pages are sub-rows in the key's slot (journal/decisions/paged-collections.md).
 *
 * <p>An operation that changes a page also writes the header, so the header's version is that of
 * the whole collection. Objects belong to one command and its thread.
 */
@NullMarked
package io.headwater.collection;

import org.jspecify.annotations.NullMarked;
