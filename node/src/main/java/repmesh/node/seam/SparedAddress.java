package repmesh.node.seam;

import repmesh.core.log.entry.Prefix;

/**
 * An address that is never blocked, since the node needs it to hear of any lift or allow.
 *
 * @param owner such as "the seat ams-1"
 */
public record SparedAddress(Prefix address, String owner) {
  public String sentence() {
    return "%s is spared as the address of %s.".formatted(address, owner);
  }
}
