/**
 * Decides the state of each prefix from verdicts, notices and weights.
 *
 * <p>{@link repmesh.core.pool.Pool} is the way in. Its {@code Intake} files each verdict in {@link
 * repmesh.core.evidence}. The few prefixes that come near a quorum also have a {@code Case} on the
 * {@code Docket}, which the {@code Judge} reviews. {@code Agreement} keeps nodes together at the
 * edge of the threshold, and {@code States} tells the listener what has changed.
 *
 * <p>It reads logs' news, the roster and tables of weights. Time is always an argument.
 */
@NullMarked
package repmesh.core.pool;

import org.jspecify.annotations.NullMarked;
