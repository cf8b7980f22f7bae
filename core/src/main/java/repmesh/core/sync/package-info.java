/** How current a node is. Pure values. */
package repmesh.core.sync;
