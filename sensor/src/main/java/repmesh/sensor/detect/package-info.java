/**
 * Decides whom to accuse and how surely, which weak evidence to keep back, and what to confirm. It
 * touches no file, socket or clock, and every table in it has a bound.
 */
package repmesh.sensor.detect;
