/**
 * The independent checker. It was written from the promises and the public API alone, and knows
 * nothing of how a node works: {@code drive} records a history, and {@code judge} holds it to the
 * promises.
 */
package repmesh.lab.check;
