/**
 * A whole mesh, simulated for the sake of one real node. It writes every other seat's log by the
 * real sending policy, and speaks to the node for any of them over real sockets. It judges nothing.
 *
 * <pre>
 * Shift threads   Scribes turn a trace into signed pages
 * the wire thread owns the Library, every Line, and all that is said on them
 * the View thread counts each page as a node would, and tells the Scribes what is in demand
 * </pre>
 *
 * <p>{@code docs/rig.md} says what is modelled and what is not.
 */
package repmesh.lab.rig;
