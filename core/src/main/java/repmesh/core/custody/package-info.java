/**
 * How entries become pages that are never lost and never forked. {@link
 * repmesh.core.custody.Author} writes this node's log, {@link repmesh.core.custody.Witness} holds
 * the pages of others, and the rest finds and repairs copies. Touches links and the vault.
 */
package repmesh.core.custody;
