package repmesh.sensor.read;

import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Prefix;

/**
 * An IDS's own finding, against {@code attacker}.
 *
 * @param victim the other end, if the record names it
 * @param confidence in hundredths
 * @param isProven whether the record shows a handshake, which forged packets cannot make
 */
public record Alert(
    long atMillis,
    Prefix attacker,
    @Nullable Prefix victim,
    Category category,
    int confidence,
    boolean isProven)
    implements Sighting {

  /** For an alert of no known kind. Every sensor of a mesh together could not block on it. */
  static final int VAGUE = 15;

  /** One that proves nothing. */
  public Alert(
      long atMillis, Prefix attacker, @Nullable Prefix victim, Category category, int confidence) {
    this(atMillis, attacker, victim, category, confidence, false);
  }
}
