/** Whole cores on an in-memory network and disks, in simulated time. */
package repmesh.core.testing;
