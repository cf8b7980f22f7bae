/**
 * A whole mesh, simulated for the sake of one real node. It writes every other seat's log by the
 * real sending policy, and speaks to the node for any of them over real sockets. It judges nothing.
 *
 * <pre>
 * TracePlayer threads  SeatAuthors sign pages and votes
 * the wire thread      owns every Line, and CellRelay
 * one more thread      SharedCore hears all, and answers
 * </pre>
 *
 * <p>{@code docs/benchmark.md} says what is modelled and what is not.
 */
package repmesh.lab.rig;
