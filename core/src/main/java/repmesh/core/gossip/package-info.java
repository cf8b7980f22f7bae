/**
 * Gets every page and each node's newest heartbeat to every node. It keeps nothing on disk.
 *
 * <p>Items come three ways: by {@link Relayer relay}, by a {@link Sweeps sweep} of what partners
 * got in the last seconds, and by a {@link Refill} from holders. {@link ItemIntake} checks them all
 * alike.
 */
package repmesh.core.gossip;
