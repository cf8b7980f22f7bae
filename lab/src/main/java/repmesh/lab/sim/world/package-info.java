/**
 * The machines under the simulator: seeded time, links, disks, clocks and keys, each as the core's
 * host interfaces describe it, and the means to break them. It judges nothing.
 */
package repmesh.lab.sim.world;
