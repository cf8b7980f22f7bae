/**
 * The proof of why a prefix is in its state: its form as a file, and how it is checked against a
 * roster. It reads that one file, and needs no node and no network.
 */
package repmesh.node.proof;
