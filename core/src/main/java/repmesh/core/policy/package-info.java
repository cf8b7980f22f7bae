/**
 * The fleet's signed policy: what its operators allow and deny at every node. It decides which
 * changes stand, spreads them and keeps them on the disk. No tally, vote or weight reads it.
 */
package repmesh.core.policy;
