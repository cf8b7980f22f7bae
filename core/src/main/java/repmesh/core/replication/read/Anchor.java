package repmesh.core.replication.read;

import repmesh.core.log.Head;

/** A head up to which an answer may give a log's entries, and whether the log ends there. */
public record Anchor(Head head, boolean isEnd) {}
