/** Whole pages on a node's disk, recent news in its memory, and how to find one. */
package repmesh.core.shelf;
