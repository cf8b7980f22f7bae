/**
 * Attacks on credibility, run through the real pool and trust and through rival rules. Each {@link
 * repmesh.lab.arena.Study} answers one question with a table. All but the cost are simulated and
 * depend on nothing but their seeds.
 */
package repmesh.lab.arena;
