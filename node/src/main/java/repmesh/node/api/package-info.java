/**
 * The HTTP API, as {@code openapi.json} describes it. It decides what a well-formed request is and
 * how answers are written, and nothing about the mesh.
 *
 * <p>One thread of its own reads, parses and renders. It reaches the node only through {@link
 * repmesh.node.api.CoreCalls}, and hears from it only through {@link repmesh.node.api.Events}.
 */
package repmesh.node.api;
