/**
 * Measures what one evidence store costs at the full rate of a large mesh, with no network and in
 * simulated time. {@code scripts/evidence-cost} runs it.
 */
package repmesh.lab.evidence;
