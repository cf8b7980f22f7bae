package repmesh.lab.cluster;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;

/** Something that could not be done to a cluster. The message is meant for the user. */
public final class ClusterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ClusterException(String message) {
    super(message);
  }

  public ClusterException(String action, IOException cause) {
    super("cannot " + action + ": " + reason(cause), cause);
  }

  public static ClusterException interrupted() {
    Thread.currentThread().interrupt();
    return new ClusterException("interrupted");
  }

  private static String reason(IOException cause) {
    return switch (cause) {
      case NoSuchFileException e -> e.getFile() + " does not exist";
      case AccessDeniedException e -> "permission denied for " + e.getFile();
      default -> cause.getMessage() == null ? cause.getClass().getSimpleName() : cause.getMessage();
    };
  }
}
