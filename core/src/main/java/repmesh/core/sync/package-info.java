/**
 * Whether this node's answers can be relied on: what time it is, whether it hears most of the mesh,
 * and how it catches up when it has not. Touches links, and reads what gossip and the pool hold.
 */
package repmesh.core.sync;
