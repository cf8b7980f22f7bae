package repmesh.lab.adversary;

import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/**
 * Something that a liar has said of a prefix. A notice is no evidence, so it has no confidence.
 *
 * @param millis the time that the liar gave it, as a stamp
 */
public record Lie(Kind kind, Prefix prefix, int confidence, long millis) {}
