/**
 * Decides the state of each prefix from verdicts, notices and weights.
 *
 * <p>{@link repmesh.core.pool.Pool} is the way in. Every prefix that was reported has a {@code
 * Dossier} of evidence, which a {@code Tally} adds up. The few that come near a quorum also have a
 * {@code Case} on the {@code Docket}, which the {@code Judge} reviews. {@code Agreement} keeps
 * nodes together at the edge of the threshold.
 *
 * <p>The {@code Cabinet} holds the dossiers. What does not fit in memory goes to a {@code Cellar},
 * which keeps the marks on the scratch disk and an upper bound for each prefix.
 *
 * <p>It reads logs' news, the roster and tables of weights. Time is always an argument.
 */
@NullMarked
package repmesh.core.pool;

import org.jspecify.annotations.NullMarked;
