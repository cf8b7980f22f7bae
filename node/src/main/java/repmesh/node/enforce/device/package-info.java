/**
 * Speaks to whatever keeps prefixes out: nftables, BIRD, CrowdSec's bouncers, or a program that
 * reads a list. Each is a {@link repmesh.node.enforce.device.Device}, holds what it is told to, and
 * is changed by one thread alone.
 */
package repmesh.node.enforce.device;
