package repmesh.lab.adversary;

/**
 * What the liars of a mesh have agreed on.
 *
 * @param victim the node that they single out
 * @param strikeMillis when, by the wall clock, they take their logs over and begin their floods
 * @param floodPerSecond how many things a flood sends
 * @param floodMillis how long a flood lasts
 */
public record Pact(int victim, long strikeMillis, int floodPerSecond, long floodMillis) {}
