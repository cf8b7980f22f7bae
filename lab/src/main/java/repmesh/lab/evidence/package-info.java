/**
 * Measures what one pool costs at the full rate of a large mesh, with no network and in simulated
 * time. {@code scripts/pool-cost} runs it.
 */
package repmesh.lab.evidence;
