/** Gets every page and each node's newest heartbeat to every node. It keeps nothing on disk. */
package repmesh.mesh.gossip;
