/**
 * Labelled flow summaries: a seeded generator, real sensors that read them beside a cluster, and
 * the sensor's two benchmarks. No sensor is shown the truth.
 */
package repmesh.lab.flows;
