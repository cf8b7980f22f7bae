/**
 * All that the core asks of the machine under it. A real node and the simulator each provide these.
 * Every call, in either direction, is on the core's one thread.
 */
package repmesh.core.host;
