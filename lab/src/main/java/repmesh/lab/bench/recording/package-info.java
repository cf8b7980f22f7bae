/**
 * What a driver saw, and the terms of its run. It is all that passes from a driver to the judge, so
 * many hosts' drivers can be judged together. Touches nothing.
 */
package repmesh.lab.bench.recording;
