/**
 * Holds who said what of each prefix, in memory, and adds it up. It decides watches, but no block.
 *
 * <p>{@link repmesh.core.evidence.EvidenceStore} is the way in, and {@link
 * repmesh.core.evidence.PrefixEvidence} tallies what is read from it. The rest packs verdicts into
 * {@code Shard}s. What bounds the memory is each reporter's {@link repmesh.core.log.Quota}.
 *
 * <p>It touches nothing outside itself. Time is always an argument.
 */
@NullMarked
package repmesh.core.evidence;

import org.jspecify.annotations.NullMarked;
