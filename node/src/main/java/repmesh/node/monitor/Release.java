package repmesh.node.monitor;

import java.util.ResourceBundle;

/** This build. */
public final class Release {
  /** The pom's version, and a stamp that tells this build from others. */
  public static final String VERSION =
      ResourceBundle.getBundle("repmesh.node.monitor.release").getString("version");

  private Release() {}
}
