package repmesh.lab.check.history;

/** An entry of a request. A confirmation has a confidence of 100%. */
public record PostedVote(String prefix, Says says, int percent) {
  public enum Says {
    ATTACK,
    CLEAR,
    CONFIRM_ATTACK,
    CONFIRM_BENIGN;

    public boolean isConfirmation() {
      return this == CONFIRM_ATTACK || this == CONFIRM_BENIGN;
    }

    public boolean accuses() {
      return this == ATTACK || this == CONFIRM_ATTACK;
    }
  }
}
