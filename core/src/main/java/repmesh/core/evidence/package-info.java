/**
 * Holds who said what of each prefix, within a bound on memory, and adds it up. It decides watches,
 * but no block.
 *
 * <p>{@link repmesh.core.evidence.Cabinet} is the way in. Every prefix that was reported has a
 * {@code Dossier} of {@code Mark}s, which a {@code Tally} adds up. What does not fit in memory goes
 * to a {@code Cellar}, which keeps the marks on the scratch disk and an upper bound for each
 * prefix. The {@code Desk} has those that were read back.
 *
 * <p>It touches the scratch disk only. Time is always an argument.
 */
@NullMarked
package repmesh.core.evidence;

import org.jspecify.annotations.NullMarked;
