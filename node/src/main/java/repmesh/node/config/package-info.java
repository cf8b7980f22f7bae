/**
 * The files that an operator handles: config, key, roster and invitation. It reads and writes them,
 * and says plainly what is wrong with one. It never checks a signature.
 */
package repmesh.node.config;
