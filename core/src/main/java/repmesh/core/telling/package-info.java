/**
 * What a reporter tells the mesh, and when. This is policy on the sending side: promise 2 rests on
 * it, but no false block can come of it. It touches this node's view of prefixes, and the links to
 * its cellmates. Start at {@link repmesh.core.telling.Teller}.
 */
package repmesh.core.telling;
