package repmesh.core.decision.state;

import repmesh.core.log.entry.Prefix;

/** A node's view of one prefix. {@code support} and {@code clear} are shares of the seats. */
public record Decision(Prefix prefix, State state, double support, double clear, int sites) {}
