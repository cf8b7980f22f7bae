package repmesh.lab.sim.check;

/** Ends a run at the first invariant that breaks. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Invariant invariant;

  Violation(Invariant invariant, String how) {
    super(how, null, false, false);
    this.invariant = invariant;
  }

  public Invariant invariant() {
    return invariant;
  }
}
