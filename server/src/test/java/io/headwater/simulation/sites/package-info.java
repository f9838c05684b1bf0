/**
 * A deterministic simulation of three sites that run the production classes on one thread.
 *
 * <p>{@link io.headwater.simulation.sites.SimulationRun} injects the faults that a seed selects.
 * {@link io.headwater.simulation.sites.CommitHistory} records what each site commits, and one named
 * checker per promise compares that with what clients and operators are told.
 * docs/internals/testing.md lists the checkers and their exemptions.
 */
package io.headwater.simulation.sites;
