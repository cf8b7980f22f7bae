/**
 * The API's routes, as {@code openapi.json} describes them. It decides what a well-formed request
 * is and how answers are written, and nothing about the mesh. {@link repmesh.node.api.HttpApi}
 * lists them.
 *
 * <p>They run on the thread of {@link repmesh.node.http}. They reach the core only through {@link
 * repmesh.node.api.CoreCalls}, and hear from it only through {@link repmesh.node.api.Events}.
 */
package repmesh.node.api;
