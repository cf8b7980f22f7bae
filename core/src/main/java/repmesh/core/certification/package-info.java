/**
 * Decides what the mesh has found. Seats claim their findings in turns and endorse each other's in
 * heartbeats. What enough have endorsed is the certified history, by which a node is also fresh.
 */
package repmesh.core.certification;
