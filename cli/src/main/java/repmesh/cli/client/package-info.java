/** Finds the running nodes that a command names, and calls their API. */
package repmesh.cli.client;
