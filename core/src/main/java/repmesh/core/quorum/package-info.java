/**
 * Says how much makes a quorum: the {@link repmesh.core.quorum.Rules} that all nodes share, the
 * bars that follow from the roster, and what each seat weighs against them.
 *
 * <p>It reads the roster and tables of weights. Time is always an argument.
 */
@NullMarked
package repmesh.core.quorum;

import org.jspecify.annotations.NullMarked;
