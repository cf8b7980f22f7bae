/** The commands that try the mesh out: demo, local clusters, simulator, checker and benchmarks. */
package repmesh.cli.lab;
