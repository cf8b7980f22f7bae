/**
 * How every log's news reaches every node. A node follows each log at its cell's witness, compares
 * heads with a few private partners, pulls what it lacks, and then follows through whoever had it.
 * Rosters, invitations and proofs of forks spread here too. Touches links and the recent news on
 * disk.
 */
package repmesh.core.gossip;
