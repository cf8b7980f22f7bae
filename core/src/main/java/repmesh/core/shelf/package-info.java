/** Pages and news as they lie on a node's disk, and how to find one. Touches only the disk. */
package repmesh.core.shelf;
