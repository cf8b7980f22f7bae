/**
 * The machine as the rules see it, what each peer may cost, and the protocol's few periods. Every
 * call, in either direction, is on the core's one thread.
 */
package repmesh.core.host;
