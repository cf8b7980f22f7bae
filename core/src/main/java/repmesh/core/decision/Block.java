package repmesh.core.decision;

import repmesh.core.log.Prefix;

/** A block, pooled or local, and when it ends unless it is supported again. */
public record Block(Prefix prefix, long sinceMillis, long untilMillis) {}
