/**
 * Decides by which way a question reaches a seat and its answer returns, and proves who sent each.
 * It reads no frame's content, and keeps nothing on disk.
 */
package repmesh.core.route;
