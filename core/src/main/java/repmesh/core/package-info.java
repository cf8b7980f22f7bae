/**
 * The rules of the mesh, with no thread, socket, file, clock or global state. {@link
 * repmesh.core.MeshNode} joins the packages below into one node.
 */
package repmesh.core;
