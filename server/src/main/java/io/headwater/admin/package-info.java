/**
 * The admin HTTP API: site operations as JSON, health checks and Prometheus metrics. Requests are
 * parsed on one event loop, which never blocks; operations run on the control scheduler.
 */
@NullMarked
package io.headwater.admin;

import org.jspecify.annotations.NullMarked;
