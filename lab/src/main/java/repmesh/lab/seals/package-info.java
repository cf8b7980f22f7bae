/** Trials of cheaper ways to check seals. No node uses any of it. */
package repmesh.lab.seals;
