/**
 * The benchmarks: each plays a trace on real processes and judges the answers. {@code drive} makes
 * a {@code recording}, and {@code judge} holds it to the reference. This package starts what is to
 * be measured: a mesh on one machine or many, one node in the rig, or a central service.
 *
 * <p>{@code docs/benchmark.md} defines every figure. All times are milliseconds from the start of
 * the trace.
 */
package repmesh.lab.bench;
