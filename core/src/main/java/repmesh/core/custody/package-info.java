/** How a write, a read and a repair turn out. Pure values. */
package repmesh.core.custody;
