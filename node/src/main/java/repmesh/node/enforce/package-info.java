/**
 * Turns the node's decisions into dropped packets, and keeps the allowlist. It decides what each
 * device is to hold, never what a prefix's state is.
 *
 * <p>Each {@code Enforcer} has a thread of its own, for which the core's thread only leaves mail.
 * Its {@code Selection} says what is wanted, its {@code DeviceReconciler} keeps the device in step,
 * and its {@code DeviceLedger} tells the next run what the device was given.
 */
package repmesh.node.enforce;
