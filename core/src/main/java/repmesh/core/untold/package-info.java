/**
 * Tells the accusations that a silent reporter has logged and never told. Those who hold its pages
 * put excerpts of them into their own news, so gossip carries them to every node and the carrier's
 * allowance pays. Only while most seats cannot write do they go over the links instead.
 *
 * <p>{@code ExcerptCounter} is what every node must do alike. The rest is policy on the sending
 * side, which starts at {@code ProxyTeller}. {@code UntoldReader} checks that they have told all.
 */
package repmesh.core.untold;
