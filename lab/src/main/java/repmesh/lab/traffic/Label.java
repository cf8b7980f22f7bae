package repmesh.lab.traffic;

/** The truth about a prefix, and the tag under which its results are reported. */
public record Label(String tag, Truth truth) {
  /** What a prefix really is. */
  public enum Truth {
    ATTACKER,
    BENIGN,
    UNKNOWN
  }

  /** For a prefix that {@code truth.csv} leaves out. */
  public static final Label NONE = new Label("unlabelled", Truth.UNKNOWN);

  /** Builds up slowly and barely crosses: the hard case for a sender that holds news back. */
  public static final Label SLOW = attacker("slow");

  static final Label BACKGROUND = attacker("background");
  static final Label WIDE = attacker("wide");
  static final Label WHITEWASHED = attacker("whitewashed");
  static final Label LIFTED = attacker("lifted");
  static final Label BURST = attacker("burst");
  static final Label HOT = attacker("hot");
  static final Label NOISE = benign("noise");
  static final Label MISTAKEN = benign("mistaken");
  static final Label SMEARED = benign("smeared");

  private static Label attacker(String tag) {
    return new Label(tag, Truth.ATTACKER);
  }

  private static Label benign(String tag) {
    return new Label(tag, Truth.BENIGN);
  }
}
