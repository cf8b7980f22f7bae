/**
 * Turns the node's decisions into dropped packets, and keeps the allowlist. It decides what each
 * device is to hold, never what a prefix's state is. Each enforcer has a thread of its own, which
 * alone touches its device; the core's thread only leaves it mail.
 */
package repmesh.node.enforce;
