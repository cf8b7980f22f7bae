/** The machine as the rules see it, what each peer may cost, and the protocol's few periods. */
package repmesh.mesh.host;
