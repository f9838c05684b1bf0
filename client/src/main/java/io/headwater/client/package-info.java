/** Clients of the cluster protocol and of the admin API, for the project's tools. */
@NullMarked
package io.headwater.client;

import org.jspecify.annotations.NullMarked;
