/** The sensors of a simulated mesh: what they post and when, and what they were answered. */
package repmesh.lab.sim.client;
