package repmesh.core.bytes;

/** Bytes that are not what they claim to be. Peers may be hostile, so this is no bug of ours. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message, null, false, false);
  }
}
