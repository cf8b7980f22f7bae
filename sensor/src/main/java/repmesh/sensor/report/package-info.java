/**
 * All that the sensor says to its node and hears from it. This is the only package with a socket,
 * and it never sees a record: only entries and prefixes. It also writes the sensor's state file.
 */
package repmesh.sensor.report;
