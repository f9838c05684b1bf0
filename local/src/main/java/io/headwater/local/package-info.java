/**
 * Deployments on one machine: one detached process per node, and one for the link emulator.
 *
 * <p>All state lives in the deployment's directory, so any process can control a deployment that
 * another one started. A process is signalled only after its identity has been checked.
 */
@NullMarked
package io.headwater.local;

import org.jspecify.annotations.NullMarked;
