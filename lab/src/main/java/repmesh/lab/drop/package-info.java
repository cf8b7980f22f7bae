/**
 * Times the way from a block to a dropped packet, with real nodes and the real kernel. It changes
 * the firewall and the routes, so it runs only in a network namespace of its own.
 */
package repmesh.lab.drop;
