package repmesh.core.roster;

/** A roster or an invitation that cannot be taken. The message tells an operator why. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RefusedException(String message) {
    super(message, null, false, false);
  }

  public static void unless(boolean condition, String problem) {
    if (!condition) {
      throw new RefusedException(problem);
    }
  }
}
