package repmesh.lab.check.history;

/** What a fault does to its nodes. */
public enum FaultKind {
  KILL,
  /** The nodes die, and lose what they had not synced. */
  POWER_LOSS,
  ROLL_BACK,
  WIPE,
  PAUSE,
  /** The nodes reach only each other. */
  CUT,
  /** What the nodes send to the rest is lost. */
  MUTE,
  /** What the rest send to the nodes is lost. */
  DEAFEN;

  public boolean endsTheProcess() {
    return this == KILL || this == POWER_LOSS || losesData();
  }

  public boolean losesData() {
    return this == ROLL_BACK || this == WIPE;
  }

  public boolean cutsTheNetwork() {
    return this == CUT || this == MUTE || this == DEAFEN;
  }
}
