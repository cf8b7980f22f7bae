/**
 * Liars. Each is an honest core behind links that it does not control, and a thief with its key.
 * They act as one, on a seeded random and the time that they are given.
 */
package repmesh.lab.adversary;
