/**
 * The recording clients. All sites' clients and their key selection belong to one event loop;
 * status is sampled on one virtual thread per node.
 */
@NullMarked
package io.headwater.checker.load;

import org.jspecify.annotations.NullMarked;
