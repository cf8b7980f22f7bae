/**
 * Flow summaries and IDS alerts in, verdicts out. A sensor is a client of its node's HTTP API, and
 * takes from the core only its values. Start at {@link repmesh.sensor.SensorPipeline}.
 */
package repmesh.sensor;
