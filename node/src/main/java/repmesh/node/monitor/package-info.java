/**
 * What an operator is shown of the mesh: who is heard, how each site stands, how that has changed,
 * and which changes are worth a line in the log. It reads the core, and never changes it.
 */
package repmesh.node.monitor;
