/**
 * The promises, as named invariants over a simulated world. They see what clients and operators
 * see, and also every seal and every disk. They share no logic with the core, and change nothing.
 */
package repmesh.lab.sim.check;
