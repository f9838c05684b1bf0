/**
 * The site's metadata document, the reports for operators, and the control plane's view of its
 * node.
 *
 * <p>Documents and reports are immutable, so any thread may read them.
 */
@NullMarked
package io.headwater.cluster.model;

import org.jspecify.annotations.NullMarked;
