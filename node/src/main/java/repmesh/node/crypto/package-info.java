/**
 * Keys and signatures on a real machine. It decides which signatures are valid, the same on every
 * platform, and touches no file or socket.
 */
package repmesh.node.crypto;
