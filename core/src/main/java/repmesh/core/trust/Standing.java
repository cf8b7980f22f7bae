package repmesh.core.trust;

import repmesh.core.roster.Reporter;

/** What a node thinks of a reporter: credibility from 0 to 1, and its share of all weight. */
public record Standing(Reporter reporter, double credibility, double share, boolean probation) {}
