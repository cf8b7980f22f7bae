/**
 * Decides the state of each prefix.
 *
 * <p>All that a node has decided is in the {@code DecisionTable}: two rising times for each prefix,
 * of its newest attack quorum and its newest clear quorum. {@link
 * repmesh.core.decision.DecisionEngine} is the way in, and lists the three ways in which those
 * times rise.
 *
 * <p>It reads logs' news, peers' decisions, the roster and tables of weights, and keeps its table
 * on a disk. Time is always an argument.
 */
@NullMarked
package repmesh.core.decision;

import org.jspecify.annotations.NullMarked;
