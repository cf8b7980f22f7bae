package repmesh.lab.flows;

import repmesh.core.decision.state.State;

/** What a site might do about the traffic that it sees. Each is played on the same run. */
public enum Defence {
  /** A node by itself, which blocks at 0.95. */
  NO_MESH,
  /** No mesh, and every verdict of the site's own sensor blocks, forged or not. */
  OWN_ALARM,
  /** The mesh's blocks and the local ones, as at a device that cannot limit. */
  BLOCKS,
  /** Limits too, but only once the sensor has made a verdict. */
  LIMITS,
  /** Limits on suspicions too. */
  DEFAULT,
  /** The same, against attackers and spoofers who know it, and send everything twice. */
  RESENT,
  /** The early tier too. */
  EARLY;

  /**
   * BLOCK, LIMIT or NONE.
   *
   * @param confidence that of the sensor's surest verdict, or 0
   * @param hasAlarm whether it made a verdict with no word from the mesh
   */
  State action(State atNode, boolean isEarly, int confidence, boolean hasAlarm) {
    boolean isBlocked = atNode == State.BLOCK || atNode == State.LOCAL;
    boolean blocks =
        switch (this) {
          case NO_MESH -> confidence >= 95;
          case OWN_ALARM -> hasAlarm;
          case BLOCKS, LIMITS, DEFAULT, RESENT -> isBlocked;
          case EARLY -> isBlocked || isEarly;
        };
    boolean mayLimit =
        this == DEFAULT || this == RESENT || this == EARLY || (this == LIMITS && confidence > 0);
    return blocks ? State.BLOCK : mayLimit && atNode == State.LIMIT ? State.LIMIT : State.NONE;
  }
}
