/**
 * Plays a trace on a real mesh and judges the answers. A {@link repmesh.lab.bench.Driver} loads and
 * watches the nodes of one machine, through their API and the operating system alone, and makes a
 * {@link repmesh.lab.bench.Recording}. The {@link repmesh.lab.bench.Judge} touches nothing: it
 * holds recordings against the reference. {@code docs/benchmark.md} defines every figure.
 *
 * <p>All times are milliseconds from the start of the trace.
 */
package repmesh.lab.bench;
