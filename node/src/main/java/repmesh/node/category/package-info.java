/** Tells what kind of attack a prefix is accused of. It decides nothing, and touches no file. */
package repmesh.node.category;
