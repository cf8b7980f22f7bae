/**
 * Published credibility rules, to set beside the mesh's own. Each is given every advantage: the
 * roster, so that it can ignore guests, and a choice of parameters made after the fact.
 */
package repmesh.lab.arena.rival;
