/**
 * Serves HTTP on one thread, within limits: connections, tokens, routes, and JSON that is read and
 * written a piece at a time. It decides who may call a route and when a client is too costly, and
 * never calls the core. Start at {@link repmesh.node.http.Server}.
 */
package repmesh.node.http;
