/**
 * Makes the pages that honest sensors and liars would publish, and plays them to the real pool and
 * trust of one honest node. There is no network, and time is simulated.
 */
package repmesh.lab.arena.play;
