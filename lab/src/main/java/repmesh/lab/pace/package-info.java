/**
 * A model of when reporters tell, in simulated time. It runs the real sending policy on the
 * benchmark's traffic, and leaves out everything else. It touches nothing but standard output.
 */
package repmesh.lab.pace;
