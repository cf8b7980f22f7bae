package repmesh.node.enforce;

import repmesh.core.log.Prefix;

/**
 * A network on the allowlist.
 *
 * @param note why, in the operator's words; may be empty
 * @param fixed whether it comes from the config, and so changes only at a restart
 */
public record Allowed(Prefix network, String note, boolean fixed) {
  /** Parses a network of any width, or one address. Throws a {@code MalformedException}. */
  public static Prefix parse(String text) {
    return Prefix.parseAnyLength(
        text.contains("/") ? text : text + (text.contains(":") ? "/128" : "/32"));
  }
}
