/**
 * Labelled traffic: a seeded generator, and the folder of CSV files that a trace is kept in. It
 * decides what each sensor reports and when, and knows the truth, which no node ever sees. Only
 * {@link repmesh.lab.traffic.TraceFolder} and {@link repmesh.lab.traffic.TraceWriter} touch files.
 */
package repmesh.lab.traffic;
