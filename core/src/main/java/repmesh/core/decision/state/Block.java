package repmesh.core.decision.state;

import repmesh.core.log.entry.Prefix;

/** A block, pooled or local, and when it ends unless it is supported again. */
public record Block(Prefix prefix, long sinceMillis, long untilMillis) {}
