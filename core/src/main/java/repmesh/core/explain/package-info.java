/**
 * Says why a prefix is in its state, and finds the signed pages behind that. It reads decisions,
 * evidence and stored pages, and changes none of them.
 */
package repmesh.core.explain;
