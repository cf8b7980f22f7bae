/**
 * The files that an operator handles: config, keys, certificates, roster and invitation. It reads
 * and writes them, and says plainly what is wrong with one. It never checks a roster's signatures.
 */
package repmesh.node.config;
