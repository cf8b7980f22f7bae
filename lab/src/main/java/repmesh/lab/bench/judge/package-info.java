/**
 * Holds recordings to the reference, and makes the report. It decides which blocks were missing,
 * late or false, and touches nothing. Start at {@link repmesh.lab.bench.judge.Judge}.
 */
package repmesh.lab.bench.judge;
