package repmesh.node.enforce;

import repmesh.core.log.entry.Prefix;

/**
 * A network on the allowlist.
 *
 * @param note why, in the operator's words; may be empty
 * @param fixed whether it comes from the config, and so changes only at a restart
 */
public record Allowed(Prefix network, String note, boolean fixed) {}
