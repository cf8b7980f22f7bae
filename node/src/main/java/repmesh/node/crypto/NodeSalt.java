package repmesh.node.crypto;

import java.security.SecureRandom;
import repmesh.core.table.Salt;

/** The salt of this process's tables outside the core, which draws its own from its host. */
public final class NodeSalt {
  public static final Salt SALT = Salt.draw(new SecureRandom());

  private NodeSalt() {}
}
