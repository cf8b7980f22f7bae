/**
 * A whole mesh, simulated for the sake of one real node. It writes every other seat's log by the
 * real sending policy, and speaks to the node for any of them over real sockets. It judges nothing.
 *
 * <pre>
 *                      with the third core                 with the second
 * TracePlayer threads  SeatAuthors sign pages and votes    Scribes sign pages
 * the wire thread      owns every Line, and CellRelay      owns every Line, and the Library
 * one more thread      SharedCore hears all, and answers   View counts each page
 * </pre>
 *
 * <p>{@code docs/rig.md} says what is modelled and what is not.
 */
package repmesh.lab.rig;
