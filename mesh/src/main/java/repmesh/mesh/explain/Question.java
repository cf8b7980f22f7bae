package repmesh.mesh.explain;

import repmesh.core.log.Prefix;

/**
 * What an operator asks.
 *
 * @param exact whether to explain this very prefix, even if one around it matters more
 * @param withPages whether to keep the signed pages, for a proof
 */
public record Question(Prefix asked, boolean exact, boolean withPages) {}
