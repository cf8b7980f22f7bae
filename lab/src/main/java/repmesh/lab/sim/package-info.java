/**
 * The seeded simulator. It runs the real core on simulated machines, injects faults drawn from the
 * seed, then heals the mesh and demands that it converge. A run depends on nothing but its seed.
 */
package repmesh.lab.sim;
