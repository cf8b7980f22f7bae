package repmesh.core.roster;

/** Checks signatures. Every node must accept exactly the same ones, or the mesh splits. */
public interface Verifier {
  /** Never throws, whatever the key and the signature hold. */
  boolean verify(Key key, byte[] message, byte[] signature);
}
