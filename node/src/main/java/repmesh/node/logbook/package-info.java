/** Decides how often a kind of line may go to the node's log. It touches nothing but the log. */
package repmesh.node.logbook;
