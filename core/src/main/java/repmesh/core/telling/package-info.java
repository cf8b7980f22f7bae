/**
 * What a reporter tells the mesh, and when. This is policy on the sending side: it sets cost and
 * speed, and no reader's safety depends on it. Touches nothing but the pool's view of prefixes.
 */
package repmesh.core.telling;
