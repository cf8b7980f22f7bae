/**
 * Links between nodes: mutual TLS on Netty, pinned to reporter keys. It decides when to dial, which
 * link to keep, whose message is next and what to drop, and looks inside no message. All of its
 * state belongs to the core's thread; only handshake arithmetic and name lookups run elsewhere.
 */
package repmesh.node.net;
