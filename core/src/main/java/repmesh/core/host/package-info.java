/**
 * All that the core asks of the machine under it: clocks, links and a disk. A real node and the
 * simulator each provide these. Every call, in either direction, is on the core's one thread.
 *
 * <p>{@link repmesh.core.host.Self} is what all parts of a node share, and {@link
 * repmesh.core.host.Rations} bound the work that its peers can cause.
 */
package repmesh.core.host;
