/**
 * How every log's news reaches every node. A node follows each log at its cell's witness, compares
 * heads with a few private partners, pulls what it lacks, and then follows through whoever had it.
 * Rosters, invitations and proofs of forks spread here too. Touches links and the recent news. What
 * is older comes from the vaults of the witnesses, in the time that the node has to spare.
 */
package repmesh.core.gossip;
