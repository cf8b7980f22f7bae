package repmesh.lab.sim;

import java.util.Locale;

/** Which seeds run the profile of real nodes, and which one that is scaled down to their mesh. */
public enum ProfileChoice {
  STANDARD,
  SCALED,
  /** Every third seed is scaled, if its mesh is large enough, and every 2,000th is large. */
  MIXED;

  /** For the everyday suite, and for a command that names none. */
  public static final ProfileChoice USUAL = STANDARD;

  /** As it is typed. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean enlarges(long seed) {
    return this == MIXED && seed % 2_000 == 0;
  }

  boolean scales(long seed) {
    return this == SCALED || (this == MIXED && seed % 3 == 0);
  }
}
