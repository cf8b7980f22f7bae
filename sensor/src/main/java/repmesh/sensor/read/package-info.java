/**
 * Turns the lines of each log format into flows and alerts. It decides what a record says, and not
 * whom to accuse. It touches no file, socket or clock.
 */
package repmesh.sensor.read;
