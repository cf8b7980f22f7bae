/**
 * The right answers, worked out plainly from all the verdicts at once. It decides when each prefix
 * must be blocked, may be, and must not be. It shares no code with the pool and touches nothing.
 *
 * <p>From outside, neither the weights nor the verdicts that a node counted are known exactly. So
 * each tally is kept twice: of what certainly counts, and of what possibly does.
 */
package repmesh.lab.reference;
