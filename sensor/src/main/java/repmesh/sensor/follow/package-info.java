/**
 * Gives the lines of a stream, or of a file that grows and is rotated, with the place to resume
 * from. It only reads, and knows nothing of what a line says.
 */
package repmesh.sensor.follow;
