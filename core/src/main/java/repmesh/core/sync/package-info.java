/**
 * Decides how current this node is: which acknowledged pages it has, and whether it is fresh. It
 * reads heartbeats and what gossip holds, and keeps nothing on disk.
 */
package repmesh.core.sync;
