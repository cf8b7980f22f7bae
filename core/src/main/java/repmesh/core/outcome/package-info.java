/**
 * Finds the stored verdicts that late outcomes judge, and proves them to every node. It reads the
 * disk and writes nothing. What they cost is for {@code credibility} to say.
 */
package repmesh.core.outcome;
