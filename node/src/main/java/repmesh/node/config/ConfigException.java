package repmesh.node.config;

/** A file or a setting that cannot be used. The message is one line, and names it. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    super(message, null, false, false);
  }
}
