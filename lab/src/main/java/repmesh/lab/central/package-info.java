/**
 * What one would run instead of a mesh: a server that takes every verdict and tells every
 * subscriber of the blocks. Each {@link repmesh.lab.central.Central} starts real processes on
 * loopback, in a folder of its own, with no online feature. {@code
 * journal/second-core/comparison.md} gives the reasons for their settings.
 */
package repmesh.lab.central;
