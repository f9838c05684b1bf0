/**
 * Automatic failover. The source admits writes only with a lease from a majority of the sites, and
 * a sink promotes itself once a majority has not heard the source for a timeout. The lease alone
 * excludes two writers; the timeout decides only when a promotion starts.
 *
 * <p>Everything runs on the control scheduler. The leader of partition 0, the <i>coordinator</i>,
 * talks to other sites. What safety needs is in the site's metadata, so two nodes may briefly both
 * act as the coordinator.
 */
@NullMarked
package io.headwater.cluster.failover;

import org.jspecify.annotations.NullMarked;
