/**
 * Keeps a node current, and says whether it is: {@link repmesh.core.sync.Freshness}. It asks a
 * private sample of the seats for the time, for how far the logs go and for credibility, and drives
 * the decision lane. It believes only what more of them say than can be liars.
 */
@NullMarked
package repmesh.core.sync;

import org.jspecify.annotations.NullMarked;
