package repmesh.core.evidence;

/** The live verdicts on a prefix, as shares of the seats, and how many sites have an accuser. */
public record Support(double attack, double clear, int sites) {}
