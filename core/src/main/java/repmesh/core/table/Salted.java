package repmesh.core.table;

/** A key for a {@link SaltedMap} or a {@link SaltedSet}. */
public interface Salted {
  /** The same for equal keys. Every field that an attacker chooses must go through the salt. */
  long hash(Salt salt);
}
